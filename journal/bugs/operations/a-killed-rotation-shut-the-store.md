# After a crash in a rotation, the stopped store could not be verified, backed up or restored

**Seen.** By going through the steps of a rotation for places to kill it. With the new certificate written and its key not,
each of those commands failed with `KEY_VALUES_MISMATCH`.

**Cause.** The two are separate files. `tasuki up` writes both anew from the blueprint, and the store's commands did not.

**Fix.** They do, before they start the members.

**Test.** `test_a_cluster_that_died_between_a_new_certificate_and_its_key…` in `tests/cluster/test_backups.py`.

**Cost.** None.
