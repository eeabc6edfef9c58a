# A backup took a stale standby's cells for the present ones

**Found by.** A model that wrote none of the code, on a real cluster.

**Seen.** A standby missed 100 of 200 packets, and the owner and arbiter were then paused. The backup had 100, and did not warn.

**Cause.** Any one answer counted, although only all of a register's sources together are sure to have every write.

**Fix.** A register counts as stored only if all its sources answer. Otherwise the command warns. What fewer had is still saved, unless the store's copy may be later.

**Test.** `tests/cluster/test_replacing_backups.py`.

**Cost.** Such a backup tries for 2 s longer.
