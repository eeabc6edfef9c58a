# A restore ignored a change of the fabric

**Seen.** A backup with a port at a rack that was being retired was restored. The rack then went, and the deployment never
ran.

**Cause.** The backup was checked against the machine's blueprint, which has the parts of both fabrics and may lag behind the
store.

**Fix.** It is checked against the stored fabric and the wanted one, before the restore takes the lead and again within its
term. Tenants' rights lose the endpoints that the fabric lacks, as they do when a rack is retired.

**Test.** `tests/cluster/test_backups.py`, `test_a_restore_is_refused_if_a_change_under_way…`.

**Cost.** Nothing.

**Found by.** The independent review of the store in 0.3.0.
