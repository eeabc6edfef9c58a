# A start after a restore did not wait for a register's members

**Found by** a tester that wrote none of the code.

**Seen.** Count to 100, back up, count to 200, stop with no leader, and restore. The register's three members started 12 s late, and the next count was 101.
The same happened to a running cluster whose members were paused, or that had no leader to copy the cells just before the restore.

**Cause.** The restore ended the register's custody. It remembered only the numbers of the generations whose left copies might be taken, so nothing waited for their nodes.

**Fix.** A restore ends no custody. The members become keepers of the empty generation, as in a stop. The usual rules then wait for them, take their left copies, or write
them off. Every switch is loaded afresh after a restore, and a keeper cannot be. So keepers that still run hand the cells to the store once they have dropped their routes.
If the store has no room, the copies move, and the cells are handed over directly.

**Test.** `tests/rollout/test_left_cells.py`. The simulator's nodes now have disks.

**Cost.** A running cluster's registers are read once more. A deployment whose register is cut off during a restore waits for it, or for the operator's word. It used to start from the stored cells.
Meters' buckets go on from the store alone.
