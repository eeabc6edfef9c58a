# Each new leader had a drain stand back for repairs again

**Seen.** It was traced in a run of `planted-clos` on three cores, with every kind of fault. A drain with leave to drop was
undecided after 60 s, and needed only to be claimed.

**Cause.** Other work stands back for repairs for 5 s at a time, which a leader counts in its memory. Failures never ended, and few leaders
lasted for long.

**Fix.** Once a drain is 30 s old, by its stored request, and waits for nothing else, that time is 1 s.

**Test.** `test_a_drain_ends_although_no_leader_lasts…` in `tests/rollout/test_steady_failures.py`.

**Cost.** Its claim may then delay the closing of damaged routes.
