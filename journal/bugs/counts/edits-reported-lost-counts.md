# Edits alone made the counters report a crash's loss

**Seen.** Three deployments were edited without waiting, with no fault and no packet. Within a minute `losses` was 1, with the event `counts_lost`. A check of the
data plane found it.

**Cause.** Routes were sent to a switch and called off, and it was ordered to be reprogrammed. It installed them first, and so reported their segments as counting.

**Fix.** Once a switch has been found empty, the leader takes no further segment of that pipeline for counting. One that was counting before is still booked.

**Test.** `test_cancelled_routes_that_arrive_just_before_a_reprogramming_cause_no_counter_loss`, in `tests/rollout/test_counters.py`.

**Cost.** None.
