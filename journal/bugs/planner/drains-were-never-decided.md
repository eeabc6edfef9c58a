# Some drains were never decided

**Found by.** A model that wrote none of the code. The silent keeper was found by the simulator.

**How it showed.** A drain stayed `draining`, with no reason, in a stopped cluster, while its switch was silent with a register's only copy, and while leaders lasted for less than one try.

**Cause.** A drain was `blocked` only for a reason that some try had stored. A leader with an earlier clock also stretched its waits.

**Fix.** See [every wait has a deadline](../../decisions/every-wait-has-a-deadline.md).

**Test.** `tests/rollout/test_deadlines.py`. `tests/rollout/test_short_terms.py`.

**Cost.** A drain that is only slow is `blocked` for a while before it is `ready`, and `tasuki drain` then returns early.
