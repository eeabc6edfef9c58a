# Buffered packets outlived their rows

**How it showed.** The list of promises foresaw it, and a review of the fixes for failures saw it in the simulator. While the planner was busy and
writes went on, half-processed packets waited on a switch. Once they had a route they were dropped as `too_late`.

**Cause.** The log was compacted by the clock whenever the deployment had one generation.

**Fix.** That wait starts again for as long as a switch reports buffered packets, other than those that the leader sweeps for silent switches.

**Test.** `test_old_rows_are_kept…` in `tests/simulator/test_writes.py`.

**Cost.** The log grows meanwhile.

**Found by.** A review of the fixes for failures.
