# A row behind a plain action profile is read as a one-shot group

**Seen.** Found by a model that wrote none of the code. A file's row was read as an `action_profile_action_set`, which needs a selector. Writing it back was `INVALID_ARGUMENT`.

**Cause.** Such a row has its own action, and P4Runtime lets it name only a member.

**Fix.** In part. A row that has its own action now takes the form in which it was read, so a controller can modify or replace it. Any other row still refuses a one-shot group, as the specification says.
To be read as the specification wants, the row needs a member that Tasuki makes up, with an id that no controller uses, through edits and undos. That is open.

**Test.** The two `test_a_row_from_http_behind_a_profile…` in `tests/p4runtime/test_partial_writes.py`. The one that wants a member is expected to fail.

**Cost.** None.
