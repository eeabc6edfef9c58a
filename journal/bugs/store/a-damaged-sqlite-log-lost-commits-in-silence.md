# A damaged SQLite log lost acknowledged commits in silence

**Seen.** After a crash, one changed byte in `store.db-wal` took that commit and all later ones with it. The cluster came up as if they had
never been.

**Cause.** SQLite takes the first bad frame for a write that the crash cut short.

**Fix.** The database counts its changes, and `store.db-mark` has the count after each commit. A database that is behind its mark is
refused, until the operator deletes `store.db-damaged`. The commits cannot be brought back, since this store has one copy. To scan the log
for good frames after a bad one lost: it misses a log that was cut short or deleted.

**Test.** `test_a_damaged_log_loses_no_commit_in_silence` in `tests/store/test_lost_file.py`.

**Cost.** One more page in each commit, and a small write, which is [now synced](a-loss-of-power-hides-a-damaged-log.md).

**Found by.** A check of the operator's tools.
