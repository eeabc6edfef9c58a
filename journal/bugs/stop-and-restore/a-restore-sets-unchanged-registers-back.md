# A restore could set an unchanged deployment's registers back

**Seen.** Found by a model that wrote none of the code, twice in each of two ways. A running cluster's backup was taken while its switches still loaded after a start, or while an edit rolled out. Restoring it took a cell from 100 back to the backup's 10.

**Cause.** By reading `rollout/operations/restoring.py`. Present cells are kept only for `in_switches(saved)`, which is empty until routes are committed. And `_has_same_versions` compares all releases, of which a rollout has two.

**Fix.** Only the acknowledged versions are compared. A deployment whose rollout has ended since starts with that version, lest the earlier one cast its cells. See [One snapshot, and a log on each node](../../decisions/one-snapshot-and-a-log.md).

**Test.** `test_a_backup_from_just_after_a_start_sets_no_register_back`. The simulator's `--outages` restores backups from amid rollouts.
