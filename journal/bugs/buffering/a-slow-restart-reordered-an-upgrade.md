# A rack that restarted slowly had its flows reordered

**Found by** a model that tested the real system, and wrote none of it.

**Seen.** An upgrade's new rack process was held for 8 s. Over 4,000 packets were passed by their own flows.

**Cause.** After 5 s the leader laid routes that invited the rack, so its leaf had two lots of each flow in one generation: the resumed and the new. The next routes gave both the same `Deliver`.

**Fix.** A lot keeps the turn of the generation that first buffered it, however often it is picked up.

**Test.** `test_packets_that_have_waited_for_a_rack_through_several_generations_keep_their_order` in `tests/rollout/test_waiting_packets.py`.

**Cost.** One more entry on the rack for each generation whose packets still wait.
