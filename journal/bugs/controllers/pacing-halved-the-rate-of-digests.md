# Pacing halved the rate of digests

**How it showed.** Once a switch could collect 45,000 digests a second, about 72,000 of 270,000 were still lost, now as `digest_unread`.

**Cause.** The leader charged each fetch 250 digests on top of its batch, and began the pause only after the round trip. So it could never reach 50,000 a second. With a round trip of 15 ms it reached 25,000.

**Fix.** 250 is the least charge, and up to 50 ms that have gone by count towards the pause.

**Cost.** One deployment's digests may take more of the leader's time, up to the stated rate.

**Test.** `tests/p4runtime/test_side_by_side.py`, `test_pacing_leaves_a_primary_its_rate_of_digests_beside_the_round_trips`. On four cores of an overloaded machine, two real runs then lost none and one lost 52,268. The rate still needs a leader that gets its core.

**Found by.** A model that wrote none of the code.
