# A woken switch counted its lost packets as `no_path`

**Seen.** One switch was paused for 5 s. The 21 packets inside it were counted as `switch_failure`, and when it woke as `no_path` too, although their flows had a path all along.

**Cause.** Its first config removed the routes in which it had buffered them, and that counted them as a sweep does.

**Fix.** A switch counts those as `switch_failure`. Not to count them lost: if their rack has died too, nobody else may have.

**Test.** `test_packets_that_a_switch_loses_with_its_routes_are_not_said_to_have_had_no_path` in `tests/forwarding/test_order.py`.

**Cost.** None. They are still counted twice, under the one reason that may be too high.

**Found by.** The promise check.
