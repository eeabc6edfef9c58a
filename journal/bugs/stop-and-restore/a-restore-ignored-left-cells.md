# A restore ignored the cells that a stop had left on disk

**Found by.** A model that wrote none of the code, on a real cluster.

**Seen.** Count to 100, back up, count to 200, stop with no leader, restore and start. The next count was 101, although the deployment had not changed and three disks had 200.

**Cause.** A left copy counts only while its generation is in custody, and a restore ends every generation.

**Fix.** Where a deployment is to keep its latest cells, the restore notes the generations that it ends, in `ended_by_restore`. Their left copies are stored at the start, unless the store has a later term's.

**Test.** `tests/cluster/test_left_cells.py`, also with two restores in a row, and with an edit after the backup.

**Cost.** None. `register_losses` still rises, as after any restore of a running cluster's backup.
