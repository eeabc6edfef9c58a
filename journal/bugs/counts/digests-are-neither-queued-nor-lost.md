# A dead switch's digests were briefly neither queued nor lost

**Seen.** Three digests waited on switches that were then stopped. In two of three runs, the first status with an empty queue showed none as lost.

**Cause.** `control/views/deployments.py` reads the queues from the latest state. It takes the losses from a sum of the stored state, which answers share for 0.25 s.

**Found by.** [A review of loosened tests](../../runs/the-loosened-tests-of-0.5.0.md).

**Fix.** A status takes its queues and its gaps from the stored state that it has summed.

**Test.** `test_digests_on_a_switch_that_stays_dead_are_counted_at_its_death_and_only_once` in `tests/p4runtime/test_listeners.py`.
