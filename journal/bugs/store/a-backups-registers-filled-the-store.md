# A backup's registers filled the store

**How it showed.** `tasuki store backup` copied 18 MiB of cells into an etcd of 32 MiB. The store reached 108%, and no orchestrator led again.

**Cause.** The check for room counted the cells once. They are in the ledger, so the next checkpoint needed as much again. Several deployments were also each checked against the same measurement.

**Fix.** Cells count twice, and one backup's cells count together. A backup names the deployments whose registers had no room.

**Test.** `tests/control/test_store_room.py`, `test_cells_for_a_backup_need_room_for_their_checkpoint_too`.

**Found by.** A model that wrote none of the code.
