# An undo kept a file's row that equals a deleted one

**Seen.** Found by `python -m tests.p4runtime.held_versions --seed 9`. An undo dropped an argument of a written row, and a write deleted the row. A later file gave the same row. An undo past all three kept it.

**Cause.** By reading: `originals_of` takes any present row that equals a trimmed one for that row, and the merge counts it as written. The deletion had left no trace.

**Fix.** Only a row that is a write anyway gets trimmed arguments back. A trimmed row that a file had made its own is set aside like any such write, and gets them as it returns.

**Test.** `test_an_undo_removes_a_files_row_that_equals_a_trimmed_and_deleted_one` in `tests/p4runtime/test_trimmed_rows.py`.
