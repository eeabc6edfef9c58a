# Open: a stop that begins in an owner's pause leaves packets behind

**Seen.** The owner was paused for 1.5 s. The stop succeeded after 6 s, and 22 packets were lost, and counted, at the restart. Registers and
counters were right. A tester of the fixes for stops found it.

**Cause.** By reading, a stop's empty routes have no `Resume`, so buffered packets get no way on. The answer does not name them.

**Fix.** None tried.

**Test.** `test_a_stop_that_begins_in_an_owners_pause_lets_the_buffered_packets_arrive` in `tests/rollout/test_stop_behind_a_queue.py` is
expected to fail.

**Cost.** None.
