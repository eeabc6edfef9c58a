# One write to a large group killed the switches that ran it

**How it showed.** A batch of 90 KB killed switches nine times in two minutes, and another tenant lost its registers.
One MODIFY of a member that 1,000 rows followed killed two.

**Cause.** A switch applied 500 changes in a step, whatever their size, and expanded the group again for each row. Its
hang detector ended it, and the durable write was fed again.

**Fix.** A step also ends after 64 KiB of values or 1 MiB of new lists. A list is found by the digest of its encoded
calls, so it is laid out once. The leader sends only each row's last value, and no group is larger than 1 MiB.

**Test.** `tests/writes/test_large_groups.py`.

**Cost.** None that was measured.
