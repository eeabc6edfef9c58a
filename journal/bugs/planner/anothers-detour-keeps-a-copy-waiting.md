# A new leader did not recognise a stored step

**Seen.** The independent review of rollouts in 0.3.0 found seed 1300103 of `tests.simulator --copies`. Once all faults had ended,
deployment a waited for good for s02 to drain, since no detour of b was found.

**Cause.** The schedule had that detour, under a digest of b's chain. The simulator declares 1000 packets a second, and the store gives back
1000.0, so each later leader computed another digest and ignored the schedule. The API makes every rate a float, so no real cluster was
affected. But the simulator had never tried a schedule across a change of leader.

**Fix.** The digest is of floats. The seed's history shifts with that. In its old history, s02 is loaded as soon as the step is recognised.

**Test.** `test_a_step_that_a_failure_has_put_off…` in `tests/rollout/test_schedules.py`.

**Cost.** None.
