# A restore by root left files that the cluster's user could not read

**Seen.** `store.db-mark`, and a new `store.db`, belonged to root.

**Cause.** SQLite gives its own side files to the database's owner. Tasuki did not.

**Fix.** `private_files.create_for_folders_owner` makes them.

**Test.** `tests/cluster/test_impostors.py`.

**Cost.** None.

**Found by.** A model that wrote none of the code, by reading.
