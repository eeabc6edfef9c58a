# A write that a switch could not apply pinned its deployment to its hosts

**Seen.** It is what [an earlier fix](a-failing-feed-held-everyone.md) left, and was noted then. With switches that are made to
fail on one deployment's writes, it could be neither moved nor edited. At first even a spine that only forwards its packets could not be drained, and its death was not repaired.

**Cause.** New routes were committed only once their hosts had every durable write, the failing one too.

**Fix.** A host that fails is fed up to the record before, and given its stamp. New routes are committed once they are level with those that serve: each copy of the first segment stamps what is stamped there.

At first that held only within one release, since it seemed that the leader would have to know every stamp that a predecessor had sent. It need not. No leader has stamped a record that a later segment's host fails to apply,
and that host says how far it has come. So new hosts need only the records before. Another build resumes no half-processed packet, and needs no such bound.

New hosts that cannot apply the writes which are live still keep a drain `blocked`, as they must. The leader does not move a copy off a failing switch unasked.

**Test.** `tests/writes/test_failing_feeds.py`. After the first part, 400 more seeds of its world, in which half of the switches fail now and then, broke no promise.

**Cost.** Such a drain is `blocked` after 8 s, and not at once.
