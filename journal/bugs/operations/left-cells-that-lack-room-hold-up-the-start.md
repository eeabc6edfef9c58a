# Left cells that lacked room held up every deployment

**Found by** the developer who made left cells ask for room in the store.

**Seen.** Terminated switches had left a register of which the store could not take one copy. No deployment started, and only the leader's log said why.

**Cause.** A node cleared its disk with its first config. So the planner could protect the cells only by deciding nothing at all.
By reading, a node that fell silent between its first report and the reading was configured all the same, and its cells were lost.

**Fix.** A left copy that counts is in the store, or is listed in its generation's `left_on`, before its node is configured. The node keeps a listed copy through restarts, and
serves others meanwhile. The register gets no owner, `waiting_for` names it and the disks, and the leader tries again in the background. A stop, a backup, a drain and the
word that a switch is off all take account of the list.

**Not chosen.** A node could run packets on its left copy, with no store. But then an old disk would take part in hand-overs, and the rules for registers would need a new proof.

**Test.** `tests/rollout/test_left_cells.py`, and `test_left_cells_stay_on_the_disk_for_as_long_as_they_are_kept` in `tests/cluster/test_left_cells.py`.

**Cost.** A switch with such a copy cannot be drained until the store has it.
