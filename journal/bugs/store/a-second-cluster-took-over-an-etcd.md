# A second cluster on one etcd took the first over

**Seen.** `tasuki up` with the same `--store etcd:...` and another state folder came up. The two deposed each other in turn, and the first
one's registers were emptied.

**Cause.** Nothing tied a store to a cluster, and every cluster has the same names for its orchestrators and nodes.

**Fix.** The head of a store that someone else runs has the cluster's id. An orchestrator that finds another id exits without a bid. A
restore sets the id, which moves a store to a new folder.

**Test.** `test_an_external_etcd_serves_one_cluster_until_it_is_restored_to_another` in `tests/cluster/test_backups.py`.

**Cost.** The head has `cluster`. A new folder no longer takes over such a store just by starting.

**Found by.** A check of the operator's tools.
