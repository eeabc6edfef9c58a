# A loss of power could hide a damaged SQLite log

**Seen.** Work on the fix for a damaged log noted it, and a test showed it: if the log is damaged in a loss of power, the last
seconds' commits were gone with no report.

**Cause.** The mark, which has the count of commits, was not synced.

**Fix.** It is synced before a commit is acknowledged. The commits that a damaged log has lost are still gone, but that is reported.

**Test.** `test_a_log_that_is_damaged_in_a_loss_of_power_loses_no_commit_in_silence` in `tests/store/test_lost_file.py`.

**Cost.** A second sync for each commit on SQLite.
