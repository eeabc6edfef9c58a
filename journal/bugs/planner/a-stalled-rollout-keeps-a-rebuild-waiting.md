# Open: a lost segment is not rebuilt in a stalled rollout's room

**Found by.** A scenario built by hand, beside [rollouts that held each other's room](rollouts-held-each-others-room.md).

**How it shows.** A deployment's only copy dies. The one living switch with room is reserved for a rollout that waits for a dead switch. The deployment's packets are dropped, and counted, until a switch returns.

**Cause.** A rollout gives way only if it gets other room in the same save. Here the only other room is the lost copy's, which stays reserved until the rebuilt release has taken over.

**What would mend it.** An acknowledged version with no placement, for a while. It was not built: see [the decision](../../decisions/a-stalled-rollout-gives-way.md).

**Test.** `test_a_deployment_that_has_lost_a_segment…[g]` in `tests/rollout/test_deadlocks.py` is expected to fail.
