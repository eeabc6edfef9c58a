# A change of model was accepted, and never ended

**Seen.** A check of the operator's tools gave a larger model to the only switch that could run a deployment, and to a spine whose traffic
had no room elsewhere. Both changes were accepted, and stayed blocked for good.

**Cause.** The trial of a change looked only for switches that divide the fabric, and never tried the drain that a restart needs.

**Fix.** It walks through each such drain at rest. If that does harm, it moves the copies as a maintenance would, with other splits and by
making room, and tries again. An undo is not held to this. Only the 100 switches that are needed most are tried, so a larger change can
still be blocked, and must then be undone.

**Test.** `test_a_switch_that_could_never_be_drained…` in `tests/rollout/test_fabric_changes.py`.

**Cost.** On full links the trial of a change of models takes longer. That was not measured.
