# An undelete brought back no registers or counters

**Found** in the manual of 0.7.0, by a model that wrote none of the code. The manual called it a limit.

**Seen.** After `delete` and `undelete`, or `restore --only` of a deployment that was gone, every cell had its preset and every count was 0. No loss was reported.

**Cause.** A deletion let the registers' holders go with the routes, and the deployment's totals went with its record.

**Fix.** The holders keep their cells, as in a stop, until the leader has read them after the last packet: see [the decision](../../decisions/bringing-a-deployment-back.md#registers-and-counters).

**Tests.** `tests/shards/test_undeleted_arrays.py`, and in `tests/p4runtime/test_undeleting.py` `test_a_backup_brings_a_gone_deployments_cells_and_counts_and_says_that_later_ones_may_lack`.

**Cost.** One more commit for each deletion of a deployment with arrays. Its holders cannot be reprogrammed until its routes have closed and its cells are read. If a failure keeps the routes open, they are read after 10 s.
