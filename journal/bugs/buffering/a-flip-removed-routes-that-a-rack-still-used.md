# A flip took routes off a switch whose rack still used them

**Seen.** By the simulator's `--paths`, at seed 59. One packet with a path was lost.

**Cause.** The leader had closed the routes while the rack and the switch were cut off. Both returned, and the next version was committed. That commit removed the old routes from the switch, for room that the new ones already had.
The rack had yet to flip, so the switch ended their session.

**Fix.** Only pending routes take a closed generation's room.

**Test.** `test_a_switch_keeps_the_routes_that_its_rack_still_uses…` in `tests/rollout/test_late_packets.py`.
