# A store that moved to a new cluster file kept the old one's homes and machines

**Seen.** A check of the fix that ties a store to its cluster followed the guide's move. If the fabric had ever gained a node, the cluster
never came up. And every change of model waited for a machine that was gone, which that fix had caused.

**Cause.** A restore kept the topology and the machines of the store that it replaced, whoever's that was.

**Fix.** If the store was another cluster's, the restore takes the fabric and the homes of the new cluster file, as after a lost store.

**Test.** `test_a_store_that_moves_to_another_cluster_file_leaves_its_homes_and_machines_behind` in `tests/cluster/test_backups.py`.

**Cost.** The new cluster file must have the present fabric. A restore that is cut short has claimed the store, so its repeat keeps the old
homes.
