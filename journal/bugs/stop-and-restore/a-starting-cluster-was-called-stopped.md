# A cluster that was starting was called stopped

**Found by** `test_the_standby_has_the_saved_registers_too` in `tests/cluster/test_planned_stop.py`, once, on crowded cores.

**Seen.** Just after `tasuki up` had resumed a folder, a read of registers got 409: "The cluster is stopped."

**Cause.** The controller had started before the nodes, and reported them all out of reach. A stop ends once the nodes in reach have restarted, so with none in reach it seemed to hold.

**Fix.** The read is refused only if some node in reach still has the boot that was stopped. Otherwise it waits, as it does for a deployment that is starting.

**Test.** `test_a_cluster_whose_nodes_have_yet_to_come_up…` in `tests/rollout/test_stops.py`.
