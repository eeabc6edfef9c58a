# A drain to another machine refilled a meter

**Seen.** A check of the clients emptied a bucket of 300, and drained its owner, so that it moved to a machine that had booted an hour
earlier. 305 packets were green, where 9 were allowed.

**Cause.** A cell holds the time of its last packet by its owner's monotonic clock. On a clock that is ahead, the whole difference counted
as time that had passed.

**Fix.** Buckets travel with the time of day at which their machine booted, and a holder shifts their times by the difference to its own
(`emulator/engine/buckets.py`). So do the pages that a planned stop saves, which a review of this fix, and a check of the operator's tools, found missing.
Times wrap round, so that the time before a reboot refills a bucket too.

**Test.** `tests/emulator/engine/test_buckets.py`, and `test_time_from_before_a_machine_has_booted_refills_a_bucket_too` in `tests/p4/test_meters.py`.

**Cost.** Eight bytes for each message. A moved meter is off by what the two machines' times of day differ.
