# A drain to another machine refilled a meter

**Seen.** A tester of the clients emptied a bucket of 300, and drained its owner, so that it moved to a machine that had booted an hour
earlier. 305 packets were green, where 9 were allowed.

**Cause.** A cell holds the time of its last packet by its owner's monotonic clock. On a clock that is ahead, the whole difference counted
as time that had passed.

**Fix.** Buckets travel with the time of day at which their machine booted, and a holder shifts their times by the difference to its own
(`emulator/engine/buckets.py`). So do the pages that a planned stop saves, which a review of this fix found missing.

**Test.** `tests/emulator/engine/test_buckets.py`.

**Cost.** Eight bytes for each message. A moved meter is off by what the two machines' times of day differ.
