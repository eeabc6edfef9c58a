# Open: a write that a switch cannot apply pins its deployment to its hosts

**Seen.** It is what [an earlier fix](a-failing-feed-held-everyone.md) left, and was noted then. With a switch that is made to
fail on one deployment's writes, even a spine that only forwards its packets could not be drained, and its death was not repaired.

**Cause.** New routes were committed only once their hosts had every durable write, the failing one too.

**Fix.** In part. A host that fails is fed up to the record before, and given its stamp. New routes of the same release are committed once
they are level with those that serve: each copy of the first segment stamps what it stamps there, and each later host either is in both, with one
replica, or has every write. The stamps are the hosts' own word, so a new leader needs nothing from the last.

A move or an edit still waits if one of its hosts fails. Those have replicas of their own, which lack what packets in the old routes may have
met. To bring them to exactly that, the leader would have to split a record that fails, and to know every stamp that a predecessor has sent.
No write is known that fails by itself.

**Test.** `tests/writes/test_failing_feeds.py`. `test_a_switch_that_runs_a_segment_is_drained_though_a_write_fails` is expected to fail. 400 more seeds of its world, in which
half of the switches fail now and then, broke no promise, and let 689 sets of routes through that way.

**Cost.** If the hosts take no feed at all, the drain of such a spine is `blocked` after 10 s, and not at once.
