# A gone primary's id was never given up

**Seen.** Found by a review of [the fix for a relay that is cut off](a-cut-off-relay-lost-its-primarys-place.md), which made it likelier. A primary's relay was killed, and a newcomer with a lower id was told to wait.
The leader changed within the 35 s, and 79 s later there was still no primary.

**Cause.** The newcomer's relay repeated the id that it had been told of, so the next leader took it for one that a present controller had known in use.

**Fix.** A relay repeats only an id that it has seen a primary hold. The store carries any other over, for 35 s.

**Test.** `test_a_relay_repeats_to_the_next_leader_only_an_id_that_it_has_seen_held` in `tests/wire/test_relay.py`.

**Cost.** None. The 35 s begin anew with each leader.
