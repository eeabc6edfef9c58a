# Setting the clock back froze the planner

**How it showed.** After the clock went back ten minutes, edits were acknowledged and none went live.

**Cause.** Every timer was a time of day.

**Fix.** A term has a clock that never goes back (`rollout/clock.py`). While it is ahead of the time of day it runs a
tenth slower. A new leader restarts the stored timers that lie in its future.

**Test.** `tests/rollout/test_time.py`.

**Cost.** After a step back, the times of events are ahead of the time of day until the two meet or the term ends.

**Found by.** The independent review of rollouts in 0.3.0.
