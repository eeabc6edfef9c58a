# A drain that was slow to fail took all the planner's time

**Seen.** It was traced in runs of `planted-wan` on three cores, with every tenant editing and every kind of fault. Six versions
were ready to flip for 17 s, while the planner tried one switch again and again.

**Cause.** To claim a switch, all who cross it are routed, up to four times. That took 5 s there. A blocked switch was tried again a second
after the *start* of its last attempt, and so at once. Whatever else a step had decided was saved only after its claims, and was lost if the
step was dropped for waiting requests. With fewer than four cores routes are found in a thread of the leader, which went on after its step
had been dropped for a repair.

**Fix.** A switch is not tried again for four times what its step took. The step after one of a second or more claims nothing. The thread
stops with its step.

**Test.** `test_a_drain_that_is_slow_to_fail…` and `test_an_edit_does_not_wait_for_the_next_slow_claim…` in `tests/rollout/test_time.py`,
and `test_the_routes_of_a_step_that_was_dropped…` in `tests/control/test_leader.py`. In the first, ten edits took 99 s, and now take under
10.

**Cost.** Where steps take over 0.25 s, a blocked drain is tried again later than it was. Where they take a second, waves are one short step
further apart. Neither was timed on `kestrel`.
