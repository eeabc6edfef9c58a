# A deleted deployment was restored without its packet counts

**Seen.** `entered` and `delivered` were 0 after the restore, and 201 in the backup. Drops that had been moved to its totals stayed.

**Cause.** A restore takes the running nodes' counts in place of the backup's, and the nodes had forgotten that deployment.

**Fix.** The backup's counts go to its totals, for each node that has forgotten them.

**Test.** `test_a_deleted_deployment_is_restored_with_the_packet_counts_of_its_backup` in `tests/rollout/test_stops.py`.

**Cost.** None.

**Found by.** A check of the operator's tools.
