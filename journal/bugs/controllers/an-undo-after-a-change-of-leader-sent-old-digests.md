# An undo after a change of leader sent old digests again

**Seen.** Found by a review of [the fix that lets digests wait for a leader](digests-aged-while-no-leader-fetched-them.md), which caused it. An undo sent 100 digests again, 13 s after their packets.

**Cause.** A new leader asked every host for all that it had made since a leader last asked it. But nobody had asked a segment that had left the routes, and not for want of a leader.

**Fix.** Only the hosts that are in the routes when a primary returns are asked so far back. One that joins later is asked from the leader's last look at the routes before that.

**Test.** `test_only_the_hosts_that_a_new_leader_finds_are_asked_for_the_digests_of_an_absence` in `tests/p4runtime/test_fetching.py`.

**Cost.** None.

**An early undo.** Reading showed that if the undo ends before the primary is back, its hosts are among the first. They then gave the digests of the 3 s before they were last asked,
which was 2 s after they had left the routes. So a host that leaves is now asked for 4 s, and for as long as digests are gathered, even if the new version has no digests.
The test is `test_a_host_that_has_left_is_asked_until_no_later_leader_would_be_given_its_digests`. Those of the last 3 s before a leader's end may still come twice, as is documented.
