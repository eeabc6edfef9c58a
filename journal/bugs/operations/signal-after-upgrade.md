# One SIGTERM just after `tasuki upgrade` skipped the planned stop

**Seen.** The cluster ended with -15, and a register and a counter each kept 0 of 50 cells.

**Cause.** After its `exec` the supervisor had no handler, and then took the signal for one while starting.

**Fix.** The signals are blocked across the `exec`. A supervisor that takes over a running cluster makes a planned stop on the first.

**Test.** `test_a_signal_just_after_an_upgrade_has_begun_makes_a_planned_stop`, in `tests/cluster/test_planned_stop.py`.

**Cost.** None.

**Found by.** The independent review of the store in 0.3.0.
