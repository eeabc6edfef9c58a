# A second undo revived a deleted row

**How it showed.** An undo brought a written row back, and a write deleted it. A later undo to the same version brought it back again.

**Cause.** Each undo put back all that the versions since its target had set aside, whether or not an earlier undo had done so.
The deletion made the row what the file has, so no difference from the file was left to win over it. A deletion that had come back and was then reversed returned in the same way.

**Fix.** What is set aside comes back once. An undo stores the keys that are written rows again (`Returned`), and a later undo takes nothing older for those keys.
Skipping all the versions that an earlier undo covered would have lost the rows that did not fit that undo's version. Undos that 0.5.0 made have stored no such keys.

**Test.** `tests/p4runtime/test_merging.py`, `test_a_row_that_an_undo_has_brought_back_and_a_write_has_deleted_stays_deleted` and the next. The model of entries had the same mistake, and has the new rule.

**Found by.** A model that wrote none of the code.
