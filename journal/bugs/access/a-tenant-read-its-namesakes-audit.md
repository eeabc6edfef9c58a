# A restored tenant read the audit trail of a later namesake

**Found by** a model that wrote none of the code.

**How it showed.** After a backup, `acme` was removed and its name given to another. The restore brought the first back, and its `tasuki audit` had the second's deployments and written rows.

**Cause.** A tenant saw the events in its name from the time when it was added, and a restore keeps later lines. A clock that was set back could confuse them as well.

**Fix.** An event records the identity of the tenant that may see it, in `State.record`. The leader's list of refusals goes by identity too. Schema 8 gives each older event to the tenant that could see it.

**What it leaves.** Lines that an earlier release's restore has already shown to the wrong namesake stay with it.

**Test.** `test_a_restored_tenant_sees_its_own_events_and_none_of_a_later_namesakes` in `tests/rollout/test_reverting.py`.

**Cost.** About 30 bytes for each event of a tenant.
