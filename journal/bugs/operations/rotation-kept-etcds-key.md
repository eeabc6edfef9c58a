# On one machine, a rotation left etcd's key as it was

**How it showed.** After `tasuki cluster rotate` and an upgrade, a copy of the old `tls/` still read and wrote the
store.

**Cause.** That certificate was made at each start and kept only in its files, so it was not among the secrets that a
rotation replaces.

**Fix.** It is in the blueprint now, under a `store_authority`, and goes through the same three steps. The command
returns only once every member has restarted without the old authority. Clients of etcd read their certificates at each
connection.

**Test.** `tests/live/test_rotation.py`.

**Cost.** With `--store etcd` a rotation restarts each member up to three times, one at a time, and takes seconds.

**Found by.** The independent review of security in 0.3.0.
