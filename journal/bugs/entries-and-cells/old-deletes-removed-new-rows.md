# Old deletes removed a new version's own rows

**How it showed.** Rows that were deleted and then made const entries missed for every packet. So did a row in the file
of a table that had come back.

**Cause.** A lineage's whole log was replayed over each new base, in the leader and on the switches.

**Fix.** A version that changes what a table's rows mean gets a branch of the lineage: a copy of the log without that
table's changes (`entries/keeping.py`). A revision from which the log applies to each table was considered instead. But
compaction moves changes to later revisions, and the version that still serves needs the old ones. A branch is an
ordinary lineage, so the switches did not change. Its number is never used twice, so the leftovers of a failed edit
cannot reach a later one.

**Test.** `tests/p4runtime/test_keeping.py`, `test_rows_that_were_deleted_can_come_back_as_const_entries` and
`test_a_table_that_comes_back_has_its_own_rows_whatever_was_deleted_before`. `tests/p4runtime/test_model.py` draws such
edits at random.

**Cost.** Such an edit stores the log once more until the old version has gone, and its hosts are fed all written rows
again before it goes live.

**Found by.** The independent review of writes in 0.3.0.
