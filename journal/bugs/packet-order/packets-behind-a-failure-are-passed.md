# Packets that wait behind a failure are passed by their own flow

> **Mended at ports**, by [turns and barriers](../../decisions/order-after-a-failure.md). A register still drops hidden packets as `overtaken`.

**Seen.** After a pause or a cut, resumed packets reach their port behind later ones. Two short runs of the promise check had 729 and 3,384 passed across a repair's flip.
With a register ahead they are dropped instead, as `overtaken`.

**Cause.** 0.5.0 replaced the waits for stuck packets by marks, which keep order only at registers. [Those waits](stuck-packets-can-meet-a-register-late.md) had many gaps, and stopped ports for 2 s.

**Test.** `tests/forwarding/test_late_packets.py` and `tests/simulator/test_order.py`. For registers, `test_pauses_and_cuts_lose_only_the_packets_on_the_links_that_broke` is still expected to fail.

**Found by.** [A review of loosened tests](../../runs/the-loosened-tests-of-0.5.0.md).
