# A dead switch's digests are briefly neither queued nor lost

> **Open.**

**Seen.** Three digests waited on switches that were then stopped. In two of three runs, the first status with an empty queue showed none as lost.

**Cause.** `control/views/deployments.py` reads the queues from the latest state. It takes the losses from a sum of the stored state, which answers share for 0.25 s.

**Not tried.** To take the queues into that same sum should mend it. They would then show later, which many tests on real processes may notice.

**Test.** None yet.

**Found by.** [A review of loosened tests](../../runs/the-loosened-tests-of-0.5.0.md).
