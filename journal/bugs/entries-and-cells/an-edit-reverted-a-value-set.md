# An edit with keep_entries reverted a value set

**How it showed.** A write of a value set and an edit that did not name the set were both answered OK, and the set had
its old member.

**Cause.** The settings of the latest version were merged when the request arrived, and the retry after a conflict used
that stale document.

**Fix.** Edits of one deployment take turns in the leader's shell (`Leader.in_edit_turn`), and settings are merged
inside the turn.

**Test.** `tests/control/test_submitting.py`, `test_an_edit_keeps_the_value_set_that_the_edit_ahead_of_it_fills`.

**Cost.** None.

**Found by.** The independent review of writes in 0.3.0.
