# A silent peer delayed the news that nodes were down

**How it showed.** A review of the fixes for failures cut off a machine that also had a store member. Its switches were listed as down
after 7.7 s, where 2 s are promised.

**Cause.** One look covered all parts, and waited 3 s for each answer of a silent member or orchestrator.

**Fix.** Those are asked in a loop of their own.

**Test.** `test_a_part_that_is_down_is_shown…` in `tests/control/test_leader.py`.

**Cost.** None.

**Found by.** A review of the fixes for failures.
