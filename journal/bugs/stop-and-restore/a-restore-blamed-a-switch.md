# A restore with no leader blamed a switch

**Found by** a model that wrote none of the code, on 0.7.0.

**Seen.** The only orchestrator was stopped, and a backup restored under traffic. 88 to 243 packets were counted as `switch_failure`, although no switch had failed.

**Cause.** With no leader to stop the cluster first, a restore removes the routes with packets in them. Whatever went in and did not come out was called `switch_failure`.

**Fix.** Those packets are of unknown fate until the counts are settled, as before. They then become `no_path`, like the others that a restore drops, unless one of the routes' switches or racks was away or had restarted.

**What it leaves.** The packets are still lost. If a link was cut just before, with no leader to hear of it, its losses are called `no_path` too: the nodes forget them with the routes.

**Tests.** Two in `tests/rollout/test_stops.py`, with and without a switch that fails.
