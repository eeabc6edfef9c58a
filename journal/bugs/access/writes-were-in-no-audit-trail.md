# Writes were in no audit trail

**Seen.** Found by a model that wrote none of the code. A tenant deleted a drop rule by a write, and no event had its name.

**Cause.** Writes go past the reconciler, which records the events.

**Fix.** An author's first write to a deployment in each minute makes an event (`control/tenants/auditing.py`). Such events have 4,096 places of their own. An event for each write would have cost a step of the reconciler each, and a second's writes would have filled the trail.

**Test.** `tests/p4runtime/test_audit.py`, and `test_events_of_writes_are_bounded…` in `tests/rollout/test_retention.py`.

**Cost.** One write a minute waits for a second commit, for 0.25 s at most. The event is not in the write's own commit, so a leader that dies between the two leaves none unless the write is repeated. It does not name the rows.
