# A restore beside a large register stopped other deployments

**Found by** a tester that wrote none of the code.

**Seen.** With a register of 12 MiB, a store of 16 MiB and no free switch, no deployment served 65 s after a restore. 0.5.0 served within 5 s.

**Cause.** Keepers are not loaded until the store takes their cells.

**Fix.** A keeper's copy is on its disk, so it outlasts the loading, and needs no store. See [One snapshot, and a log on each node](../../decisions/one-snapshot-and-a-log.md).

**Test.** `test_disks_hand_cells_over_that_the_store_has_no_room_for`.
