# A deployment's first write waited for another tenant's rollout

**Seen.** A check of tenants' isolation saw a neighbour's write take 5 to 7 s as controllers connected to wide deployments. It took 2 to 3
s with no controller at all, and only if it was the neighbour's first write.

**Cause.** Writes do not wait for new routes that are behind the log. With an empty log no routes were behind, so the first write waited for
those that led back to a reprogrammed switch, which was still loading the other tenant's banks.

**Fix.** Routes that a first write overtakes lag like any others, unless all their hosts have held them, and so the planner may be
committing them.

**Test.** `test_a_first_write_does_not_wait_for_routes_that_a_busy_switch_has_yet_to_take` in `tests/writes/test_failing_feeds.py`.

**Cost.** None.
