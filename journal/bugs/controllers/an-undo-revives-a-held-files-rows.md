# An undo can bring back the rows of a file that never served

**Seen.** Found by a model that wrote none of the code. Behind a pause came a file with another row, an edit with `keep_entries`, and one without the table. A later undo put the held file's row live, and removed the restored file's.

**Cause.** By reading: `keep_entries` makes the held file's rows a difference from the next file, so they count as writes, and the edit that removes the table sets them aside.

**Fix.** A held version [names the files that its kept rows came from](../entries-and-cells/held-versions-made-rows-written.md).

**Test.** `test_an_undo_brings_back_no_row_of_a_file_that_never_served` in `tests/p4runtime/test_keeping.py`.
