# A count that was set to 0 after a save came back

**Seen.** Found by a model that wrote none of the code. A cell was set to 0 after `VERIFY_AND_SAVE`, and had its old count after `RECONCILE_AND_COMMIT`.

**Cause.** The saved config's cell was 0 already, so the write left no trace to carry over.

**Fix.** In an epoch that does not serve yet, a write is recorded for each cell that the serving epoch has counted in, even if it changes nothing. That covers the clearing of a whole counter.

**Test.** `test_a_count_that_was_set_to_0_after_a_save_is_0_after_a_reconcile` in `tests/p4runtime/test_unserved_versions.py`.

**Cost.** Such a write reads both epochs' cells, and takes a commit.
