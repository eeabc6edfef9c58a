# A paused tenant's route entries were reserved by nobody

**How it showed.** A paused deployment was given a smaller version. Another was admitted into the entries that the first
still used, and its edit never went live.

**Cause.** Only the last release's entries were charged.

**Fix.** Each node is charged the most of any of a deployment's releases.

**Test.** `tests/rollout/test_route_entries.py`.

**Cost.** None that was measured.

**Found by.** The independent review of rollouts in 0.3.0.
