# A rack that left in order left a false gap

**Found by** seed 910021 of the simulator's `--ports`, at 74d52ca8. On later code its draws had changed, and the bug had not.

**Seen.** `count_gaps` rose in an upgrade, and every count was true.

**Cause.** The rack had been out of reach, and was invited to routes that it never joined. Its last report gave the final counts of the generations that it had, and so said nothing of that one.
Its next boot was then taken for a crash with those routes' counts.

**Fix.** A tally records the boot that has left in order. That boot's counts are final for every generation.

**Test.** `test_a_rack_that_leaves_in_order_leaves_no_gap_in_routes_that_it_never_joined` in `tests/rollout/test_waiting_packets.py`.
