# A short stall dropped idle notifications

**How it showed.** 4,000 rows with 4 KB of metadata timed out while the primary did not read for 7 s. 2,488 notifications came a whole time-out late.

**Cause.** A row counted as notified when it was found idle, and the stream's outbox silently dropped what it had no room for. Stream errors shared that room.

**Fix.** A row records the roles that are yet to hear of it, and each sweep tells those that have room. A hit clears the record. A backlog for each stream was rejected: beside another role's churn it has no bound, and it needs its own task and pacing. Errors have their own room, and one error says how many were left out.

**Test.** `tests/p4runtime/test_side_by_side.py`, `test_a_stalled_role_is_told_once_of_each_idle_row_and_delays_no_other`; `test_slow_controllers.py`, for errors.

**Found by.** A model that wrote none of the code.
