# A restore set back the counters and cells of a deployment that it did not change

**Seen.** A counter that had shown 100 was 0 after a restore, if its switch had been reprogrammed since the backup. A register went from 10 to 5 if the backup was of a stopped cluster, or if an earlier backup had been restored in between.

**Cause.** Counters began from the backup's totals, and only the counts that were still on a switch were added. A stopped cluster's cells came back [on purpose](../../decisions/registers-through-a-restore.md), but the restore said that it took nothing back. A restore also made the store forget that it had been through later backups.

**Fix.** Counts go on from the store that is replaced, and the backup adds only cells that have been forgotten since (`restored_counters.py`). A stopped cluster's backup is like any other. The lineage keeps the stretches that a restore has `undone`.

**Test.** `tests/rollout/test_restored_counters.py`, and the tests of backups in `test_keepers.py`. Three of those expected the set-back with a reported loss, and now expect no loss.

**Cost.** To get an unchanged deployment's old cells back, the operator must delete it before the restore.

**Found by.** A model that wrote none of the code.
