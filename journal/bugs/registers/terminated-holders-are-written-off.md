# Terminated holders were written off while a leader watched

**Found by** a tester that wrote none of the code.

**Seen.** A register's owner and standby got SIGTERM, left their cells on their disks, and restarted. The register started from 0, and the loss was reported.

**Cause.** The leader writes off a member as soon as it is known to be dead. Its left copy is then of a generation that is no longer in custody.

**Fix.** A supervisor calls a node gone only if it has no process and no cells on its disk. Until it restarts, a terminated node is silent, like one whose machine was shut down.

**Cost.** A terminated holder that never restarts is awaited like a paused one, until the operator gives it up.

**Test.** The tests of terminated members in `tests/rollout/test_left_cells.py` and `tests/cluster/test_left_cells.py`.
