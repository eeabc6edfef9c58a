# Two runs of `maintain` put each other's switches back in service

**Found by** a model that wrote none of the code.

**Seen.** The second run's command rebooted a switch that was serving.

**Cause.** The name `wave` was checked once, and is free between waves.

**Fix.** Each wave creates its maintenance under a free name, with `only_if_new`, which the leader checks as it commits. `tasuki drain` does so for its default name too. A random name for each run would have broken the documented `tasuki undrain wave`.

**Test.** `test_two_runs_with_one_name_leave_each_others_switches_drained` in `tests/api/test_capacity.py`.

**Cost.** A few more reads for each wave.
