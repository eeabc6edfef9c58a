# A replaced change showed its raised MTU beside a cut-off rack

**Seen.** A blocked change that raised the MTU was replaced. Hosts were shown 8,998 bytes, and a cut-off rack lost all such frames.

**Cause.** An abandoned change made its MTU the present one. Only a finished change recorded which racks had not heard.

**Fix.** Both end through `changes._end_change`.

**Test.** `tests/rollout/test_deadlines.py`.

**Cost.** None.

**Found by.** A model that wrote none of the code.
