# One crash emptied a register while its standby was being reprogrammed

**Seen.** In the simulator, the standby's switch was reprogrammed for another tenant, the owner was killed, and counting began again from 1.
The loss was reported. A review of the promises had suspected it.

**Cause.** With two copies, the owner is then the only switch that has the segment, and so the cells.

**Fix.** The leader stores each register that is short of a standby, at once and then every second (`control/saving.py`). A new
owner starts from that if no switch has the cells. At first nothing waited for the first copy, so a crash in that tenth of a second still
emptied the register. Now the switch that leaves stays a keeper, and is let go by the very commit that stores the cells.

**Test.** `test_the_cells_outlast_a_crash_of_their_only_holder`, in `tests/cluster/test_lone_registers.py`, and
`test_a_crash_loses_only_the_latest_writes_just_as_the_standby_is_reprogrammed` in `tests/rollout/test_keepers.py`.

**Cost.** A commit a second for each such deployment whose cells change, and less often for large registers. The switch drains about
0.1 s later, plus the time to read the register.

**Found by.** Following the reviews' leads, or mending their finds.
