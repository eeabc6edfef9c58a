# After a lost store was restored, more packets were delivered than had entered

**Seen.** Found by a check of the fix that counts a restore's losses. With a backup made under traffic, `delivered` stayed 4 to 18 above
`entered` for good.

**Cause.** A backup has the racks' reports from slightly different moments, and the restore took them for final.

**Fix.** Where counts come from the backup, `entered` is raised to what has come out. It may still be above that, by what was inside when
the backup was made.

**Test.** `test_a_backup_whose_racks_reported_at_different_moments_is_restored_with_balanced_counts` in `tests/rollout/test_stops.py`.

**Cost.** None.
