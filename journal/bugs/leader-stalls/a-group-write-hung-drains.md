# A write that switches had no room for hung drains

**How it showed.** Ten rows with wide groups were stored and never applied. That deployment's next generation was never
committed, so a drain and another tenant's edit waited for good.

**Cause.** Only the switch knew its limit.

**Fix.** The leader now turns such a write down before it is stored, and a switch has far more room than the leader lets
a tenant fill. A feed that fails for some other reason is [another bug](../planner/a-failing-feed-held-everyone.md).

**Test.** `tests/writes/test_large_groups.py`.

**Cost.** That of [groups-filled-a-switch](../overload/groups-filled-a-switch.md).

**Found by.** The independent review of security in 0.3.0.
