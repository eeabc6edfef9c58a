# Changing a member 1,100 times wedged its deployment

**How it showed.** No later write went live, and a drain of its host did not end.

**Cause.** A switch keeps each earlier list until the log is compacted, which is 30 s later at the soonest. Those filled
its room, and the feed failed before it could free any.

**Fix.** The room is 8 GiB of addresses, whose pages are given back as lists are freed. A tenant's writes are slowed by
the bytes that they take in the log and on a switch, which bounds what can pile up, and a log is also compacted for the
room that its groups take.

**Test.** `tests/writes/test_large_groups.py`, and `tests/writes/test_log.py`.

**Cost.** After a burst of 64 MiB, a tenant may write 8 MiB a second.

**Found by.** The independent review of writes in 0.3.0.
