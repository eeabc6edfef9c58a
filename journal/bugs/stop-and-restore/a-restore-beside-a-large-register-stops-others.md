# Open: a restore beside a large register stops other deployments

**Found by** a tester that wrote none of the code.

**Seen.** With a register of 12 MiB, a store of 16 MiB and no free switch, no deployment served 65 s after a restore. 0.5.0 served within 5 s.

**Cause.** Keepers are not loaded until the store takes their cells.

**Fix.** One was written and not merged, since it was too late for a new stored field. A switch's pipeline named the registers that it keeps through the loading, once it has
dropped the routes that could write them. In the simulator both deployments then served, with every write. Custody through a restore stays, since without it cells were lost.

**Test.** `test_a_restore_beside_cells_that_lack_room_stops_no_other_deployment`, which is expected to fail.
