# A stop that began in an owner's pause left packets behind

**Seen.** The owner was paused for 1.5 s. The stop succeeded after 6 s, and 22 packets were lost, and counted, at the restart. Registers and
counters were right. A check of the fixes for stops found it.

**Cause.** By reading, a stop's empty routes have no `Resume`, so buffered packets get no way on. The answer does not name them.

**Fix.** None tried.

**Since.** Mended by [one table of run states](../../decisions/one-table-of-run-states.md).

**Test.** `test_a_stop_that_begins_while_packets_are_buffered_for_a_paused_switch_lets_them_arrive` in `tests/rollout/test_stop_behind_a_queue.py`.

**Cost.** None.
