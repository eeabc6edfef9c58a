# A program's clock jumps between machines

**Seen.** A firewall kept each session's last timestamp in a register. Its owner was drained to a machine that had been booted a day apart, and all 60 packets of a busy session were dropped.

**Cause.** The engine gave programs `CLOCK_MONOTONIC`. Only meters' buckets are converted when cells move.

**Fix.** `program_clock.py` is set by the time of day when a process starts, and then runs with the monotonic clock. Reading the time of day for each packet would let it step back.
A folder of an earlier release on one machine keeps its boot as the origin, so its stored times stay true.

**Test.** `tests/emulator/engine/test_clocks.py` and `tests/cluster/test_timestamps.py`.

**Cost.** Machines agree only as well as their times of day did at `tasuki up`. On several machines, timestamps jump once at the upgrade.

**Found by.** A model that wrote none of the code.
