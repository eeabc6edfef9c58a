# A rack that restarted unheard in a planned stop left a false gap

**Found by** seed 9100188 of the simulator's `--stops`, on 0.5.0.

**Seen.** `count_gaps` rose, and every count was true.

**Cause.** The first routes after the stop invite the silent rack's old boot. A new boot then answers, so the leader takes the old one to have crashed with counts of those routes.

**Fix.** The rack reports its uptime, and the leader compares that with its own record of serials.

That left the gap if another leader had laid the routes, since leaders' clocks cannot be compared. So a generation that invites a rack now stores a moment just before its commit, as the uptime of the node that was heard last.
Any later leader can place that moment by the same process's first report, which was made in its own term. It errs early, and so towards a gap. If that node has restarted too, nothing dates the routes, and the gap is reported.

That the old process never had the routes would not be enough. A gap is due if the rack had no process at some time since they were laid, for nobody counted what its hosts sent then. Nor would a record of which boot a switch's first invitation found, since a partition may hide the rack from its switches too.

**Test.** `test_a_rack_that_restarts_unheard_in_a_planned_stop_leaves_no_gap` and the test after it, in `tests/rollout/test_waiting_packets.py`.
