# The backup of a lost store replaced the good one

**Seen.** A review of the operator's tools suspected it. After a store was lost, the next `store backup` wrote the new, empty store over the
one file that could restore it.

**Cause.** An empty store is sound, and only soundness was checked.

**Fix.** A readable backup is not replaced by a store with a lower serial, nor by one that shows no trace of a deployment or a tenant while
the backup has one.

**Test.** `test_a_store_that_was_lost_replaces_no_good_backup` and `test_a_blank_store_is_behind…` in `tests/cluster/test_backups.py`.

**Cost.** The old file is read first. A new store that is in use needed [more](a-new-store-can-replace-a-backup.md).
