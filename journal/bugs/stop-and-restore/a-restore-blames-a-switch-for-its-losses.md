# A restore lost the packets inside the routes, and blamed a switch

**Seen.** A packet that enters in the moment of a restore is lost, with every node running. It is counted as `switch_failure`, of unknown fate.

**Cause.** A restore forgets the running generations, so their routes are removed before they have closed. What entered and did not come out is booked as lost.

**Found by.** [A review of loosened tests](../../runs/the-loosened-tests-of-0.5.0.md). Its test had excused this since 84addca9.

**Fix.** The command first asks any leader for a planned stop. To have the restored leader close the old routes was not built: it lacks their releases.

**Test.** `test_a_packet_that_is_inside_at_a_restore_is_not_blamed_on_a_switch` in `tests/rollout/test_stops.py`.
