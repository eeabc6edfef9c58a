# A stopped cluster on etcd could not be restored, verified or backed up

**Seen.** All three commands failed with "etcd at … did not answer".

**Cause.** They only connected, and the members stop with `tasuki up`.

**Fix.** On one machine the command holds the state folder and runs the members, under the usual admission
(`cluster/store_access.py`). On several, [the members must be served](stopped-store-on-several-machines.md).

**Test.** `tests/cluster/test_backups.py`, `test_a_stopped_cluster_on_etcd…`.

**Cost.** Nothing.

**Found by.** The independent review of the store in 0.3.0.
