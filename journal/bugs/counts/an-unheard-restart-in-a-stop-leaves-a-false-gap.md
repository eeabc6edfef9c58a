# A rack that restarted unheard in a planned stop left a false gap

**Found by** seed 9100188 of the simulator's `--stops`, on 0.5.0.

**Seen.** `count_gaps` rose, and every count was true.

**Cause.** The first routes after the stop invite the silent rack's old boot. A new boot then answers, so the leader takes the old one to have crashed with counts of those routes.

**Fix.** The rack reports its uptime, and the leader compares that with its own record of serials. The gap stays if another leader laid the routes, since their clocks cannot be compared.

That the old process never had the routes would not be enough. A gap is due if the rack had no process at some time since they were laid, for nobody counted what its hosts sent then. A switch could record which boot its first invitation found.

**Test.** `test_a_rack_that_restarts_unheard_in_a_planned_stop_leaves_no_gap` in `tests/rollout/test_waiting_packets.py`.
