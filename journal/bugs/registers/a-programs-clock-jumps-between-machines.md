# A program's clock jumps between machines

> **Open.**

**Seen.** A firewall kept each session's last timestamp in a register. Its owner was drained to a machine that had been booted a day apart, and all 60 packets of a busy session were dropped.

**Cause.** The engine gives programs `CLOCK_MONOTONIC`. Only meters' buckets are converted when cells move.

**Option, not tried.** Count from an origin that the cluster stores, by the time of day. Meters, idle time-outs and traces share the engine's clock, and the times in stored registers would jump once at the upgrade.

**Test.** `tests/emulator/engine/test_open_clocks.py`, expected to fail.

**Found by.** A model that wrote none of the code.
