# What was sent between a stop and a deployment's new routes was counted against nobody

**Seen.** It was listed as a known issue when stops were mended. After a planned stop or a restore, a packet that waited over 2 s
for routes was dropped as `unknown_vni`, and not in its deployment's drops.

**Cause.** A rack was told only of the ports of deployments that had routes.

**Fix.** It is also told of the ports of the release that served, until the deployment has routes again or is deleted. So it keeps their
packets as it does for any port that is about to open, and counts those that it gives up as `no_path`.

**Test.** `test_what_is_sent_while_a_deployment_waits_long_for_routes…` in `tests/rollout/test_stops.py`.

**Cost.** A packet that was sent up to 20 s before a start is now delivered after it.
