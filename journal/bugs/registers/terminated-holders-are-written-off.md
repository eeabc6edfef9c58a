# Open: terminated holders are written off while a leader watches

**Found by** a tester that wrote none of the code.

**Seen.** A register's owner and standby got SIGTERM, left their cells on their disks, and restarted. The register started from 0, and the loss was reported.

**Cause.** The leader writes off a member as soon as it is known to be dead. Its left copy is then of a generation that is no longer in custody.

**Fix.** None has been tried. A supervisor's word of a death could say that cells were left, and such a member be awaited like a silent one.

**Test.** The last one in `tests/rollout/test_left_cells.py`, which is expected to fail.
