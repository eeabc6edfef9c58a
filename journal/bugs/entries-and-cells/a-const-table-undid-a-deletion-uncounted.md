# An edit that made a table const undid a deletion, and did not count it

**How it showed.** A deleted source row forwarded again once its table's `entries` were `const`, and `discarded_rows` was 0.

**Cause.** The merge took any deletion that could not follow as kept, without looking whether the new version has the row. An edit that renamed the table's key did the same.

**Fix.** Such a deletion is kept only if the new version lacks the row. Otherwise it is counted, and an undo brings it back.

**Test.** `tests/p4runtime/test_source_rows.py`, `test_a_deletion_that_an_edit_takes_back_is_counted_and_returns_with_an_undo`.

**Found by.** A model that wrote none of the code.
