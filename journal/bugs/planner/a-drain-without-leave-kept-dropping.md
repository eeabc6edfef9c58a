# A drain with no leave to drop cut flows off for good

**How it showed.** On a single path, one switch was drained with `allow_drops` and the next without. When the first
request ended no packet arrived, and the second was `ready`.

**Cause.** The second drain was judged on a fabric that lacked the first switch, where the flows were stranded anyway.

**Fix.** A drain with no leave is also judged with the switches that have leave back in service
(`rehearsal._harm_once_leave_ends`).

**Test.** `tests/rollout/test_drains_end.py`.

**Cost.** Such a drain is now blocked. It takes one more rehearsal while a drain with leave is in force.

**Found by.** The independent review of rollouts in 0.3.0.
