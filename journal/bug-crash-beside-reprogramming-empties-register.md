# Partly open: one crash emptied a register while its standby was being reprogrammed

**Seen.** In the simulator, the standby's switch was reprogrammed for another tenant, the owner was killed, and counting began again from 1.
The loss was reported.

**Cause.** With two copies, the owner is then the only switch that has the segment, and so the cells.

**Fix.** The leader stores each register that is short of a standby, within about 0.1 s and then every second (`control/saving.py`). A new
owner starts from that if no switch has the cells. Still open: the standby is not held back until the first copy is stored, so a crash in
between empties the register.

**Test.** `test_the_cells_outlast_a_crash_of_their_only_holder`, in `tests/cluster/test_lone_registers.py`.
`test_a_crash_loses_only_the_latest_writes_just_as_the_standby_is_reprogrammed` in `tests/rollout/test_custody.py` is expected to fail.

**Cost.** A commit a second for each such deployment whose cells change, and less often for large registers.
