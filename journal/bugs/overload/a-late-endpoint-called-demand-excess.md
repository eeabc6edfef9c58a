# A late endpoint called demand excess

**How it showed.** A host sent 90% of its demand, its endpoint was paused for 3 s, and about 1,500 packets were `over_demand`.

**Cause.** The policer dated a datagram by when it was read.

**Fix.** It goes by the kernel's timestamp. That is of the wall clock, so it is turned into an age, and is never taken to lie in the
future or before the last.

**Test.** `test_an_endpoint_that_runs_late_does_not_take_traffic_within_demand_for_excess` in `tests/emulator/node/test_overload.py`.

**Cost.** A timestamp for each datagram or train.

**Found by.** The independent review of the packet engine in 0.3.0.
