# Open: a rack that restarts unheard in a planned stop leaves a false gap

**Found by** seed 9100188 of the simulator's `--stops`, on 0.5.0.

**Seen.** `count_gaps` rose, and every count was true.

**Cause.** The first routes after the stop invite the silent rack's old boot. A new boot then answers, so the leader takes the old one to have crashed with counts of those routes.

**Fix.** None. The rack could say when it booted. But the routes may be dated by another leader's clock, and a wrong comparison would hide a true gap, which is worse.

**Test.** `test_a_rack_that_restarts_unheard_in_a_planned_stop_leaves_no_gap` in `tests/rollout/test_waiting_packets.py` is expected to fail.
