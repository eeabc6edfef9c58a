# Counts that had been shown fell

**How it showed.** The leader and a switch were killed together, and `no_such_port` fell from 634 to 433.

**Cause.** The status added reports that were saved up to 2 s later.

**Fix.** Only stored counts are shown. They are saved every second, even while the planner waits for a worker.

**Test.** `tests/rollout/test_shown_counts.py`.

**Cost.** Counts are up to 1 s later, and are saved twice as often.

**Found by.** The independent review of forwarding in 0.3.0.
