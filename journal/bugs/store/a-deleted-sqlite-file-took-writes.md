# A leader went on acknowledging into a deleted SQLite file

**Seen.** A check of the operator's tools deleted `store.db` under a running cluster, and restored a backup as the guide says. All that was
acknowledged after that was gone at the next start.

**Cause.** A connection keeps its files, whatever their paths name by now. The restore made a new file and deposed a leader there, while the
real one wrote on into the old.

**Fix.** After each operation the store checks that the paths of the file and its log still name what it opened. If not, the operation
fails, and the next connects afresh. It makes no empty file in place of a lost one, so the cluster has no leader until the restore.

**Test.** `tests/store/test_lost_file.py`.

**Cost.** Two `stat` calls for each operation.
