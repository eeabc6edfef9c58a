# A dead owner kept stranded flows dark

**How it showed.** In one fresh seed of the simulator's `--paths`. All of a deployment's flows waited for a silent switch, and meanwhile the last holder of
its register was killed. The switch came back, and the flows were dropped until that holder restarted.

**Cause.** New routes are not laid while a register's holders are out of reach, since they may be forwarding. That was also said of holders known to be dead.

**Fix.** Dead holders are no reason to keep the present routes.

**Test.** `test_flows_return_with_their_rack_although…` in `tests/rollout/test_returning.py`.

**Cost.** None.

**Found by.** A review of the fixes for failures.
