# A backup from over 256 leaders ago passed for an ancestor

**Seen.** A store that had gone back could replace a later backup.

**Cause.** The lineage kept 256 stretches, and said yes to anything older.

**Fix.** It keeps them all, and says no to a stretch that it does not know.

**Test.** `tests/cluster/test_backups.py`.

**Cost.** About 24 bytes for each term, which each new leader writes again.

**Found by.** A model that wrote none of the code, by reading.
