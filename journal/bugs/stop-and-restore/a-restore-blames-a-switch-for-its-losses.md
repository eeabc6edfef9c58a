# A restore loses the packets inside the routes, and blames a switch

> **Open.**

**Seen.** A packet that enters in the moment of a restore is lost, with every node running. It is counted as `switch_failure`, of unknown fate.

**Cause.** A restore forgets the running generations, so their routes are removed before they have closed. What entered and did not come out is booked as lost.

**Not tried.** The restored leader would have to let the old routes close first, as a stop does.

**Test.** `test_a_packet_that_is_inside_at_a_restore_is_not_blamed_on_a_switch` in `tests/rollout/test_stops.py` is expected to fail.

**Found by.** [A review of loosened tests](../../runs/the-loosened-tests-of-0.5.0.md). Its test had excused this since 84addca9.
