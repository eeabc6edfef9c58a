# A drain with no fault changed a register, some time after a partition

**Seen.** A standby had taken over in a partition. Long after the healing its owner was drained, and the cells went from `{1: 20, 2: 10}` to `{1: 10, 2: 60}`, with no report.

**Cause.** An idle owner's stamp stayed below that of the standby, which therefore ignored its snapshot, and applied later changes to other cells.

**Fix.** An owner raises its stamp as soon as it may run, with or without packets, and only then sends its standby the snapshot.

**Test.** `test_a_standby_that_once_took_over_gets_its_idle_owners_cells_again`, in `tests/forwarding/test_machine.py`.

**Cost.** A new standby gets its first copy from the owner a little later, when the older generation has closed there.

**Found by.** The independent review of partitions in 0.3.0.
