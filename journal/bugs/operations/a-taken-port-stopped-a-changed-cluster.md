# After a change of the fabric, one taken port kept a stopped cluster from starting

**Seen.** A check of the operator's tools changed the fabric, stopped the cluster and bound the supervisor's UDP port. `tasuki up` ended
with `Address already in use`.

**Cause.** A change pins that port, since the node whose number it shares may be retired. A start moved only the ports of processes.

**Fix.** A start on one machine forgets the pinned port, and an upgrade keeps its claim to it.

**Test.** `test_it_does_so_after_a_change_of_the_fabric…` in `tests/cluster/test_planned_stop.py`.

**Cost.** None.
