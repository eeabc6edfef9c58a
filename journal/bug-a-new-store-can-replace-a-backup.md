# Open: a new store that has counted further replaces the lost one's backup

**Seen.** By the developer of [the fix for empty stores](bug-empty-store-replaced-a-backup.md).

**Cause.** A store has no identity. Once a new one has a deployment or a tenant, and its serial has reached the backup's, it looks like a later state of the old one.
`store backup` to the same file then replaces what could have restored that.

**Fix.** None tried. A store would need a random name, which a backup records and a restore takes over.

**Test.** `test_nor_does_a_new_store_that_is_in_use…` in `tests/cluster/test_backups.py` is expected to fail.
