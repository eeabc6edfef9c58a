# A typed token stayed in the browser's history

**Found by** a model that wrote none of the code.

**Seen.** After a change of leader, two entries of the history had the token, and signed in.

**Cause.** The token went to the next orchestrator in the address's fragment. `replaceState` removes no visit.

**Fix.** The fragment has a one-time pad, and `window.name` has the token under that pad. The name alone would not do: if the navigation fails, the tab's next site may read it.

**Test.** `test_a_typed_token_reaches_the_next_leader_and_is_in_no_address` in `tests/web/test_page.py`.

**Cost.** A browser that clears the name between origins asks for the token again, and so does a link opened in a new tab. Only Chromium was tried.
