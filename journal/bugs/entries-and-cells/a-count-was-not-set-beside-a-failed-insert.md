# A count was answered OK and not set

**Seen.** Found by a check of the clients and connectors, from reading the code. A batch set a row's count and then inserted that row,
which failed as it existed. The count stayed 0.

**Cause.** Before it knew which updates would fail, the leader found that all of them together changed no cell, and skipped them.

**Fix.** It skips them only if each one sets 0.

**Test.** `tests/p4runtime/test_pipelines_and_arrays.py`, `test_a_count_is_set_beside_an_insert_of_its_row_that_fails`.

**Cost.** None.
