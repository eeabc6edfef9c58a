# Each leader waited afresh before it rebuilt a lost copy

**Found by.** The promise check.

**How it showed.** With a new leader every 6 s, no copy was rebuilt.

**Cause.** The 8 s were counted in the leader's memory.

**Fix.** `Node.missed_s` stores when any leader first missed a switch. The stored silence of the counts would not do: it reaches back to the last leader's end, so a restart of the cluster would move the copies off every switch that is slow to start.

**Test.** `tests/rollout/test_deadlines.py`.

**Cost.** One more record is saved when a switch goes or returns.
