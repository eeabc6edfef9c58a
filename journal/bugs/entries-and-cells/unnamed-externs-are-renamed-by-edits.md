# An edit could rename another table's unnamed counter or action profile

**How it showed.** An edit that added a table with an unnamed `action_profile(8)` before another was refused. An edit that adds a second unnamed direct counter restarts the first one's counts.

**Cause.** Members and counts are kept by name. p4c numbers unnamed profiles and selectors in order. An unnamed direct counter is `counter` while alone, and `TABLE.counter` otherwise.

**Fix.** Both are always named after their tables, and deployments that exist keep their names: see [the decision](../../decisions/state-follows-its-types.md#names).

**Test.** `tests/p4runtime/test_unnamed_externs.py`, `test_meanings.py`, and `tests/cluster/test_meanings_of_schema_6.py`.

**Found by.** A model that wrote none of the code.
