# A long search for room held a drain

**How it showed.** On `planted-wan`, on three cores and amid faults, two drains were still `draining` after a minute.
Splits took up to 27 s each there, and the leader changed three times.

**Cause.** A move that fits nowhere tries to make room, and then up to eight splits, and a drain waits for it until it
is reported as stuck. That this held those two drains is inferred from the logs.

**Fix.** After 30 s of that search the deployment is reported as stuck, so the drain is decided. The search goes on, and
the drain is granted if it succeeds. A new leader searches once more.

**Test.** `tests/rollout/test_splitting_again.py`.

**Cost.** Such a drain may show `blocked` before it is `ready`, or be granted while the deployment is short of a copy.

**Found by.** Following the reviews' leads, or mending their finds.
