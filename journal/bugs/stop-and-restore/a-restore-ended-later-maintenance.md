# A restore ended maintenance that began after the backup

**Found by** a review of what a restore takes from the backup.

**Seen.** A switch that the operator had been told was drained got traffic again.

**Cause.** The operator's requests came from the backup alone, although a drain says that somebody may be at work on the hardware.

**Fix.** A restore ends no maintenance, and a drained switch stays drained in the restore's own commit. The backup's copies on it move. Of two requests with one name, the present one holds.

**Test.** `test_a_switch_that_was_drained_after_the_backup_stays_drained_throughout` and the next, in `tests/rollout/test_restore_sources.py`.

**Cost.** A restored deployment that needs a drained switch waits until the operator returns it.
