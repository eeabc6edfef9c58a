# A host that is fenced in a flip reorders a flow

**How it showed.** A program's only host was paused for 1.5 s as an edit flipped away from it. In each of four turns, 32 to 60 packets of one flow
came after later ones. It is a gap in [the fix for stalls](bug-a-stall-in-a-flip-reordered-a-flow.md).

**Cause.** At the fence, the switch before the host buffers what it had queued. The old entries close all the same, which ends the new `Deliver`'s
hold. The buffered packets follow in the `Resume` of a third generation.

**Open.** Not tried. To hold longer is not enough, since the third generation's `Deliver` waits for the second's. Resumed packets would need a delivery
of their own, which goes first.

**Test.** `test_a_host_that_is_fenced_in_a_flip_reorders_no_flow` in `tests/forwarding/test_order.py`, which is expected to fail.

**Found by.** A review of the fixes for failures.
