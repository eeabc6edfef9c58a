# A sound store of an earlier release was called damaged

**Seen.** `store verify` failed, and `store backup` wrote nothing, just before a migration.

**Cause.** An old version's empty `file` was taken for a blob's digest.

**Fix.** `recovery.losses` leaves it out.

**Test.** `tests/cluster/test_waiting_edits.py`.

**Cost.** None.

**Found by.** A model that wrote none of the code.
