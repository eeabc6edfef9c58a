# A row behind a plain action profile is read as a one-shot group

**Seen.** Found by a model that wrote none of the code. A file's row was read as an `action_profile_action_set`, which needs a selector. Writing it back was `INVALID_ARGUMENT`.

**Cause.** Such a row has its own action, and P4Runtime lets it name only a member.

**Fix.** None yet. To accept the one-shot group would break the specification a second time. The row needs a member that Tasuki makes up, with an id that no controller uses, through edits and undos.

**Test.** `test_a_row_from_http_behind_a_profile…` in `tests/p4runtime/test_partial_writes.py`, which is expected to fail.

**Cost.** None.
