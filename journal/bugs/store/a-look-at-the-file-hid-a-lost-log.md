# A damaged SQLite log lost commits, and one look at the file hid that

**Seen.** Ten writes were answered, the machine crashed, and a bit of `store.db-wal` flipped. The rows were gone. `tasuki up` said so, unless somebody had first opened the file with `sqlite3`.

**Cause.** The log was the only copy of the latest commits. The mark was dropped if the log was gone and the file's time had changed, which was meant for a file that the operator had put there. Any client's close does both.

**Fix.** The mark [keeps the changes too](../../decisions/a-second-copy-of-sqlites-log.md), and nothing but the database's deletion or the operator's word ends it. A process also runs SQLite's integrity check when it first opens the file, since a flipped key made the last commit seem never written.

**Test.** `tests/store/test_lost_file.py`. Its tests of one damaged log used to expect the message, and now expect the data.

**Cost.** See the decision. An old `store.db` that is copied into place is now brought up to date or refused, until `store.db-damaged` is deleted.

**Found by.** A model that wrote none of the code.
