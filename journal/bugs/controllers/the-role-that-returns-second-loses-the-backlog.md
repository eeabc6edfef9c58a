# The role that returns second loses the backlog

**Seen.** Found by a review of the fix that lends packet-ins again, and older than that. Two roles each had their own relay. After a pause of the leader, one primary lost all 3,800 packet-ins of the absence, uncounted, in 3 of 5 pauses.

**Cause.** What is fetched goes to the primaries that are there. The first to return had the whole backlog fetched for it alone.

**Fix.** Once an awaited primary is back, neither packet-ins nor digests are fetched until the other awaited ones are, for 5 s at most.

**Still open.** One that returns later misses what was fetched meanwhile, uncounted. To count that lost: a new leader knows only the roles' ids, and not whether a role had a primary, or one that takes packet-ins. So it would report drops
where there are none.

**Test.** `test_nothing_is_fetched_for_one_role_while_anothers_primary_is_on_its_way_back` in `tests/p4runtime/test_fetching.py`, whose second case is expected to fail.

**Cost.** If some role has an id and no primary, the others' packet-ins and digests come 5 s later after a change of leader.

**Since mended** by [a queue with a cursor for each role](../../decisions/controller-queues.md).
