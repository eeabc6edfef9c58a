# `store backup` and `store restore` gave up at the first time-out

**Seen.** With fsyncs of 0.4 s, a restore failed with "database is locked". A backup gave each member of etcd 0.4 s.

**Cause.** The stores' deadlines are short because a leader tries again, and etcd's grow only then. The commands made each call once.

**Fix.** They repeat a read or a bid for as long as a leader would.

**Test.** `test_a_backup_and_a_restore_outlast_calls_that_time_out` in `tests/store/test_term.py`.

**Cost.** A command on a store that is down fails 10 s later.

**Found by.** A check of the operator's tools.
