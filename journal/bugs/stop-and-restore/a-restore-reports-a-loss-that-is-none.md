# Open: a restore reports a register's loss that is none

**Found by** a tester that wrote none of the code.

**Seen.** `register_losses` was 1 after a restore that kept every write.

**Cause.** The restore books each register that was in use during the backup.

**Fix.** None has been tried. A register that stays in custody could be left to custody's own reports.

**Test.** `test_a_restore_that_keeps_every_write_reports_no_loss`, which is expected to fail.
