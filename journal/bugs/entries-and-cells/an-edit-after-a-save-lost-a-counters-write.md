# An edit after `VERIFY_AND_SAVE` lost a counter's write, and brought cleared counts back

**Seen.** Found by a check of the fix that counts each clearing's version apart. A cell that was set after the save read 0 after a
`RECONCILE_AND_COMMIT`.

**Cause.** Under a pause, a new version took its counts and registers from the one that served. A controller reads and writes those of the
latest.

**Fix.** A version that keeps the latest one's entries, and is no undo, takes nothing from before that one's clearing.

**Test.** `test_an_edit_that_keeps_a_saved_versions_entries_keeps_its_counts` in `tests/p4runtime/test_pipelines_and_arrays.py`.

**Cost.** None.
