# A backup's bid took the primary's rights away

**How it showed.** A primary bid with no role. A backup then bid lower, with a config that allowed nothing, and the
primary got no packet-in and could not set the pipeline.

**Cause.** A role that had no config took one from anybody.

**Fix.** Only a primary sets it.

**Test.** `tests/p4runtime/test_arbitration.py`, `test_a_backup_cannot_take_rights_from_a_primary_that_named_no_role`.

**Cost.** None.

**Found by.** The independent review of what tenants use in 0.3.0.
