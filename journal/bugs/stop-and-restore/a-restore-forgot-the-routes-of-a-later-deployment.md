# A restore forgot the cut-off routes of a deployment that the backup lacked

**Seen.** A cut-off switch that carried such a deployment was called drained. So was one whose deployment was deleted after a restore, and one that was drained in the backup and had served since.

**Cause.** Only the backup's deployments got a generation that stands for their ended routes, and a deletion dropped that generation at once. A backup's `drained` was believed.

**Fix.** A deployment that a restore removes is kept as a deleted one, and a deleted one is kept while a rack may admit packets to its ended routes. A switch stays drained only if the replaced store agrees.
If that store is lost, nobody knows of such routes.

**Test.** `tests/rollout/test_restores_beside_a_cut.py`.

**Cost.** Such a drain waits until the rack is heard or given up.

**Found by.** The models that fixed restores, by reading.
