# A store that lacked only writes went unnoticed

**How it showed.** With an older copy of the store, the leader was not frozen, packets met a row that no read showed,
and the next write got 200 and reached no packet.

**Cause.** No host was asked for its revision while the log was empty, and a host that was ahead stopped only that
deployment's writes.

**Fix.** A new leader asks every host that it inherits, and a deployment's writes wait for those in reach. A host that
was out of reach is compared, when it answers, with the revision that the term began with. One that is ahead freezes the
leader, and a frozen leader takes no write.

**Test.** `tests/p4runtime/test_leader_changes.py`, `test_a_store_that_lacks_only_a_write_freezes_the_leader`.

**Cost.** One small message to each copy of each segment at the start of a term. The first writes wait for the answers.

**Found by.** The independent review of writes in 0.3.0.
