# Open: a write that a switch cannot apply pins its deployment

**Seen.** It is what [an earlier fix](bug-a-failing-feed-held-everyone.md) left. With a switch that is made to fail on one deployment's
writes, even a spine that only forwards its packets cannot be drained.

**Cause.** New routes are committed only once their hosts have every durable write, the failing one too.

**Fix.** None yet. They would have to be fed only up to the last revision that packets may have met, and a new leader would have to learn
that from the hosts. A mistake there gives packets wrong entries, and no write is known that fails by itself.

**Test.** `test_a_switch_that_only_forwards_its_packets_is_drained` in `tests/writes/test_failing_feeds.py` is expected to fail.

**Cost.** None.
