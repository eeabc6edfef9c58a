# A failure that only time would mend was final

**Found by.** A model that wrote none of the code.

**How it showed.** A first version with a port at a dead rack never served, if it came just after a drain of that rack's machine, which begins a new term. The same happens just after any rack's death.

**Cause.** Its routes failed, since a rack that has been missed for under 3 s is waited for. They were to be tried again when `Situation.facts` changed, and that has no timers. Nor has it keepers or reserved detours.

**Fix.** `may_retry` also ends a back-off: from 1 s for routes, and 30 s for drains and moves. To add each omission to the facts would leave the next one.

**Test.** `tests/rollout/test_deadlines.py`.

**Cost.** A blocked drain or a stuck move takes a worker's time every 30 s.
