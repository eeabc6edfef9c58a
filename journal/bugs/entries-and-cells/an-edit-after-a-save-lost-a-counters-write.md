# An edit after `VERIFY_AND_SAVE` lost a counter's write, and brought cleared counts back

**Seen.** Found by a check of the fix that counts each clearing's version apart. A cell that was set after the save read 0 after a
`RECONCILE_AND_COMMIT`.

**Cause.** Under a pause, a new version took its counts and registers from the one that served. A controller reads and writes those of the
latest.

**Fix.** A version that keeps the latest one's entries, and is no undo, takes nothing from before that one's clearing.

**Since 0.6.0** such an edit [replaces the saved config](a-reconcile-after-a-save-cleared-everything.md), and keeps the counts of the version that serves. The cells that were set since the save are carried over in the acknowledging commit.

**Test.** `test_a_reconcile_after_a_save_keeps_the_counts_of_the_version_that_serves` in `tests/p4runtime/test_pipelines_and_arrays.py`.

**Cost.** None.
