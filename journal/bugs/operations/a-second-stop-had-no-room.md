# A register's old copy left a second stop no room

**Seen.** A register of a third of the store could be stopped only once.

**Cause.** The old cells, the commit of the new ones and the next checkpoint needed room for three copies.

**Fix.** If room is short, the ledger saves a commit that replaces large values as a checkpoint. A stop therefore needs room for two copies. Admitting three up to the quota was rejected: a slightly larger register would never be checkpointed.

**Test.** `tests/control/test_cell_room.py` and `tests/store/test_term.py`.

**Cost.** Other commits wait for such a commit. So a register with no standby still needs room for three copies to be stored again under traffic.

**Found by.** A model that wrote none of the code.
