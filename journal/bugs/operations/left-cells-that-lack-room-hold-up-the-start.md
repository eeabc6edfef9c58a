# Left cells that lack room hold up the start

**Seen.** After SIGTERM, a start stored 18 MiB of left cells in a store of 16 MiB. No orchestrator could lead, and a deletion got 503.

**Cause.** Left cells were stored with no regard for room. They reach a new owner only through the store.

**Fix.** Partial. They no longer fill the store. But no node is configured until they fit or their deployment is deleted, since a configured node clears its disk. Going on without them would lose their only copy. A full fix would hand them straight to the new owner.

**Test.** `tests/control/test_cell_room.py`, where the start of other deployments is expected to fail.

**Cost.** All deployments wait meanwhile, and the leader keeps reading the cells.

**Found by.** A model that wrote none of the code.
