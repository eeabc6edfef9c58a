# A new store that had counted further replaced the lost one's backup

**Seen.** During work on [the fix for empty stores](empty-store-replaced-a-backup.md). So did a store that was put back from an old
copy, or restored from an earlier backup.

**Cause.** Only serials were compared, and any store soon has a higher one.

**Fix.** Each leader and each restore begins a stretch with a random name, and notes where the last one ended (`control/lineage.py`). A
backup is replaced only by a store that has been through its commit, unless it never held anything. One identity for a store lost, since an
old copy shares it. A backup of 0.3.0 is never replaced by a store that this
version has led. At first serials were compared there, but a review of this fix lost 500 written rows that way: writes raise no serial.

**Test.** `test_a_store_that_went_another_way…`, `test_a_store_continues_its_own_backups…` and `test_a_new_store_that_has_counted_further…` in
`tests/cluster/test_backups.py`.

**Cost.** Each new leader makes one more commit, of up to 6 kB. After a restore to an earlier day, the later backup must be moved away or
another file given. A backup from over 256 leaders ago is compared only by the store's identity, and two stores of 0.3.0 only by their
serials.
