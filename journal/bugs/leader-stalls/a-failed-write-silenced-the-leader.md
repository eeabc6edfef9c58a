# Updates that came to nothing silenced the leader

**How it showed.** 5,000 deletions of a member that 200,000 rows use silenced the leader for 12 s, and as many changes of
it for 10 s. An atomic batch of 900 large groups, with an error at its end, silenced it for 7 s.

**Found by.** A review of the fixes for secrets, tokens and costly requests.

**Cause.** Steps were counted by the bytes that an update writes. Listing a member's rows, deleting a group and taking a
write back write none.

**Fix.** Whether a member is in use is one look-up. A long list of rows ends a step, and what an update replaces counts
too. A write is taken back in steps. If its caller gives up, that is left to whoever next opens the entries.

**Test.** `tests/writes/test_swelling.py`.

**Cost.** None.
