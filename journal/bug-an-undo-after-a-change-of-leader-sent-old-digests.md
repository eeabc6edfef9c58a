# An undo after a change of leader sent old digests again

**Seen.** Found by a review of [the fix that lets digests wait for a leader](bug-digests-aged-while-no-leader-fetched-them.md), which caused it. An undo sent 100 digests again, 13 s after their packets.

**Cause.** A new leader asked every host for all that it had made since a leader last asked it. But nobody had asked a segment that had left the routes, and not for want of a leader.

**Fix.** Only the hosts that are in the routes when a primary returns are asked so far back. One that joins later is asked from the leader's last look at the routes before that.

**Test.** `test_only_the_hosts_that_a_new_leader_finds_are_asked_for_the_digests_of_an_absence` in `tests/p4runtime/test_fetching.py`.

**Cost.** None. If the undo ends before the primary is back, its hosts are among the first, and digests of up to 35 s ago may still come twice.
