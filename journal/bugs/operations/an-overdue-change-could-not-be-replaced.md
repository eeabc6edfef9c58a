# An overdue change could not be replaced

**Seen.** A change was shown as blocked, and another fabric got 412.

**Cause.** `changes.begin` looked at the wait without its deadline.

**Fix.** It is given the wait that the operator sees. A change that is abandoned before its new nodes have started forgets their homes.

**Test.** `tests/rollout/test_deadlines.py`.

**Cost.** None.

**Found by.** A model that wrote none of the code.
