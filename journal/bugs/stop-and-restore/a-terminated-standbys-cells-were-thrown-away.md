# A terminated standby's cells were thrown away

**Found by** a model that wrote none of the code.

**Seen.** An owner's machine lost power, and its standby got SIGTERM 0.1 s later. The register started from 0.

**Cause.** The leader took the owner for living by a report from before the standby ended. It neither stored nor listed the left copy, which the node then removed.

**Fix.** The best left copy of a generation in custody is stored even if two members seem to live. A recovery starts from it.

**Test.** `test_a_terminated_standbys_cells_outlast_an_owner_that_only_seemed_to_live`.

**Cost.** The step that admits the restarted node waits for the reading, and the copy takes room in the store.

**Later.** That copy was still dropped if the store had no room. A restarted member now stays a keeper, and the store has no part in it: see [One snapshot, and a log on each node](../../decisions/one-snapshot-and-a-log.md).
