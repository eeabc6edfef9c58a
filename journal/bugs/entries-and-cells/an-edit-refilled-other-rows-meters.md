# An edit that added a row refilled other rows' direct meters

**Seen.** A check of the clients spent four rows' buckets, and applied the same file with a fifth row. Two of the four were full again.

**Cause.** A file's rows were given cells in the order of their ids, so one more row moved the others. A row that finds another's cell
starts with full buckets.

**Fix.** A version that brings its own entries gives each row the cell that it has in the present ones, written rows included. New rows take
free cells. An undo to a version that had kept its entries still has the cells of that time, which differ only for a row that has been
deleted and inserted since.

**Test.** `test_an_edit_that_brings_more_rows_leaves_the_buckets_of_the_others_spent` in `tests/p4runtime/test_externs.py`.

**Cost.** Such an edit of a program with named meters reads the present entries first.
