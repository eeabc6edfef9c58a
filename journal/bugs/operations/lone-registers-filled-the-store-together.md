# Registers with no standby filled the store together

**Seen.** Four registers of 5 MiB filled a store of 16 MiB, and no orchestrator could lead.

**Cause.** Each asked for room before any had been committed.

**Fix.** `CellRoom` admits all cells that the leader reads for the ledger, and reserves the room of these until they are committed.

**Test.** `tests/control/test_cell_room.py`.

**Cost.** None. A stop and left cells respect those reservations, but make none, since they commit one batch at a time.

**Found by.** A model that wrote none of the code.
