# An edit ended the wait for a paused switch

**How it showed.** One copy was dead and the other paused. After an edit was acknowledged, the next routes no longer buffered for
the paused one, and dropped packets after it woke.

**Cause.** The outlook went by the segments that the switch was to have, and the edit was to evict this one.

**Fix.** A silent switch counts with what it has loaded.

**Test.** `test_packets_wait_for_a_silent_copy_that_an_edit_is_to_evict` in `tests/rollout/test_partitions.py`.

**Found by.** The independent review of partitions in 0.3.0.
