# A silent store let a newcomer be the primary

**Seen.** Found by a review of the fixes for load. After etcd had been paused for 6 s, with no change of term, a newcomer with id 1 became the primary ahead of the one with id 10, and wrote.
A pause of 8 s also cost a primary that read about 2,000 packet-ins and over 100 digests.

**Cause.** A relay's probe waits for the store, so the relay gave the leader up and ended its streams. The leader took only a stall of its own loop for a sign of that. So it took
the controller to have left: it erased the election ids, and told the endpoint that nobody reads.

**Fix.** A relay's probe that the store fails, or holds up for 2 s, counts as a stall for its deployment. So does one that is given up after it has waited 1 s.

**Test.** `test_a_newcomer_does_not_take_the_primarys_place_after_a_silent_store` in `tests/p4runtime/test_leader_changes.py`.

**Cost.** Nothing is fetched for that deployment until 2 s after such a probe, even for a primary that has no relay. A relay that the network has cut off was
[another bug](a-cut-off-relay-lost-its-primarys-place.md).
