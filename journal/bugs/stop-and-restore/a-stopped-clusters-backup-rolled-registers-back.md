# A stopped cluster's backup rolled registers back, unreported

**Seen.** A check of the operator's tools backed up a stopped cluster, ran it on, and restored the backup. A register had its old cells
again, and no loss was reported.

**Cause.** A restore booked and emptied only the registers of the backup's current routes. After a stop there are none. It also set
`register_losses` back to what the backup had.

**Fix.** A restore goes by the registers of every version. Stored cells stay only if the store that is replaced has the same, and no switch
has them. If that store is lost they stay, and a loss is reported. The count of losses goes on.

**Test.** `test_the_cells_of_a_stop_do_not_come_back_once_the_cluster_has_run_on` and the next in `tests/rollout/test_keepers.py`.

**Cost.** A restore into a new store reports a loss even if the backup was the cluster's last state.
