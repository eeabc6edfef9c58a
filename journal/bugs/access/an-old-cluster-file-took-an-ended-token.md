# A machine with an old cluster file took an ended token for its own metrics

**Found by** the project, as a known limit, and shown by a model that wrote none of the code.

**How it showed.** A machine missed a rotation and started while no leader answered. The ended operator's token got its `/metrics?local=true`.

**Cause.** With no leader's verdict, a follower went by its own files.

**Fix.** It does so only if all orchestrators run on its host, and so share those files. Otherwise it needs a verdict, as it did for named tokens. A leader now remembers its own verdicts, for when it is deposed.

**What it leaves.** An orchestrator that is cut off keeps its last verdict. The alternative is no metrics during an outage.

**Test.** `test_with_no_leader_files_that_may_have_missed_a_rotation_admit_no_token` in `tests/control/test_leader.py`.

**Cost.** On several machines, an orchestrator that has reached no leader since it started shows no metrics.
