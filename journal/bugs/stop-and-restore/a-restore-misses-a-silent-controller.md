# A controller that missed the restore of a lost store froze the leader

**Seen.** The store is lost, and is restored while a controller runs on out of reach. When that returns, the leader freezes. A second
restore thaws it.

**Cause.** The restore [bids above the epochs of the controllers that answer](a-restored-cluster-stayed-frozen.md). The other has
followed a later one, which is just what a leader would see on a store that was rolled back by mistake.

**Fix.** If a controller is silent, the restore bids above the time of day in seconds. Leaders change less often than that, so it is above
any epoch of this cluster. A controller that refuses the connection does not run, and remembers nothing.

**Test.** `test_a_restore_while_the_controllers_are_out_of_reach_freezes_no_leader` in `tests/cluster/test_backups.py`.

**Cost.** After such a restore the epoch has ten digits.

**Found by.** Work on the fixes for the operator's tools.
