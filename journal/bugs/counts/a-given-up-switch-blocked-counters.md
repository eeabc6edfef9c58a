# A switch that was given up blocked its counters for good

**Seen.** Every P4Runtime read and write of a counter was `UNAVAILABLE`. HTTP lacked the switch's counts, with `losses` 0.

**Cause.** Counters took only a supervisor's word that a switch is gone, and not the operator's.

**Fix.** They ask `giving_up.is_gone`, as planned stops and moves now do. Cells that are set meanwhile are still put right if the switch returns.

**Test.** `tests/rollout/test_counters.py`.

**Cost.** A loss stays reported even if the switch returns with its counts.

**Found by.** A model that wrote none of the code.
