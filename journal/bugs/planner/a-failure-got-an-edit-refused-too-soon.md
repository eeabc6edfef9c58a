# An edit that needed a switch which had just failed got 409

**Seen.** A check of the data plane paused one of the two switches that could hold a program, and edited it 2 s later. The answer was a
refusal, where 503 is promised.

**Cause.** The edit waits for 10 s, and is told to try again if the fabric is not at rest by then. But a switch is given up after 8 s, and
the fabric then counts as at rest.

**Fix.** It is also told so if a switch that it was waiting for is still down. A repeat is then refused, since that switch has no longer
just failed.

**Test.** `test_a_version_whose_switch_is_not_back_in_time…` in `tests/rollout/test_right_of_way.py`.

**Cost.** None.
