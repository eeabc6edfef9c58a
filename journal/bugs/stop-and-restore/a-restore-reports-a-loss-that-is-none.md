# A restore reported a register's loss that was none

**Found by** a tester that wrote none of the code.

**Seen.** `register_losses` was 1 after a restore that kept every write.

**Cause.** The restore booked each register that was in use during the backup.

**Fix.** A register that stays in custody is left to custody's own reports, and one that a later stop has stored is not booked. A recovery that is under way still is.

**Test.** `test_a_restore_that_keeps_every_write_reports_no_loss`. Two tests in `test_keepers.py` had expected the false report. They now crash the keepers first.

**Cost.** None.
