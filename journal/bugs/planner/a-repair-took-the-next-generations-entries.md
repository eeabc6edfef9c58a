# A repair took the route entries of the next generation

**Seen.** A run of fresh seeds: 33100071 of `tests.simulator --interruptions`. Long after a rack had come back, a deployment
still had the routes that were laid without it, and could get no others: they needed 5 entries on a switch that had 4 free.

**Cause.** Routes that last keep their bypasses off a switch on which two generations would not fit. Urgent repairs were exempt. This one
took 9 of 16 entries, and it lasts like any other.

**Fix.** Repairs are held to the same rule.

**Test.** `test_the_bypasses_of_a_repair…` in `tests/rollout/test_route_entries.py`.

**Cost.** Where a switch is short of entries, a repair is routed twice, and has fewer backups.
