# A hung worker stopped every decision

**How it showed.** With the workers stopped by SIGSTOP, even a new tenant had no answer in 75 s, and the leader kept its
lease.

**Cause.** A job had a limit of processor time only, and nothing is committed while a step of the planner waits for one.

**Fix.** A worker that neither runs nor waits for a core for 10 s is killed, and so is one that has used twice its
processor time. A plain deadline would kill the workers of a starved machine. Also, a step that repairs nothing is
dropped once it has kept requests waiting for 5 s. The next step gets twice as long, so a slow one still ends.

**Test.** `tests/control/test_workers.py` and `tests/rollout/test_time.py`.

**Cost.** A step of more than 5 s may be made twice. Each hung worker still fails one job.

**Found by.** The independent review of rollouts in 0.3.0.
