# A restore trusted a size that lagged behind etcd's writes

**Found by** `tests/store/test_peak_room.py::test_a_restore_or_a_repair_that_lacks_room_leaves_the_leader_in_place`, once, on an idle machine, before the check of room was released.

**Seen.** A restore that could not fit passed its check, deposed the leader, and filled etcd.

**Cause.** etcd's `dbSizeInUse` counts only the batches that its back end has committed, by default every 100 ms. The test had written 9 MiB within that time.
With `--backend-batch-interval=1m` it failed at once.

**Fix.** Before a restore or a repair reads the size, it has the member hash its store, which commits the open batch. A compaction would too, but can break a leader's scan. A wait would only be likely to be enough.

**Test.** The same test, with that interval as a second case.

**Cost.** One read of the member's file for each restore or repair, which is given 3 s. An etcd whose roles forbid the hash is measured as before.
