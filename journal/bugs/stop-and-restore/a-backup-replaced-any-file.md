# A backup replaced any file

**Seen.** `store backup` overwrote a cluster file, and replaced a symbolic link and not its target.

**Cause.** A file that could not be read as a backup counted as no loss.

**Fix.** Only an empty file or a backup is replaced. Links are resolved. A draft is renamed only if it is still this command's own.

**Test.** `tests/cluster/test_backups.py`.

**Cost.** None.

**Found by.** A model that wrote none of the code, by reading.
