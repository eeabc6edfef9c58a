# An upgrade restarted a rack that still held packets

**Seen.** Found by CI: in one run, `tests/live/test_upgrade.py` lost 2 packets of 1,922, counted as `switch_failure`. The events showed both
racks of the deployment restarting together, just after a flip.

**Cause.** A rack can hold packets in two ways then, and the record does not say which it was. The far rack leaves first, its switches
refuse, and the near rack buffers until it leaves too. Or the far rack holds deliveries back for those of older routes.

**Fix.** A deployment's racks restart one at a time, once its routes are at rest or 15 s have passed. A rack that leaves delivers what it
held back, after its neighbours' last packets.

**Test.** `test_an_upgrade_restarts_a_deployments_racks…` in `tests/rollout/test_fabric_changes.py`, and `test_a_rack_that_leaves…` in
`tests/forwarding/test_order.py`.

**Cost.** An upgrade takes one round of routes for each rack of a deployment, where four racks shared one.
