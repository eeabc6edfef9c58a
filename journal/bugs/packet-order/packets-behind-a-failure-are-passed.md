# Packets that wait behind a failure are passed by their own flow

> **Open.**

**Seen.** After a pause or a cut, resumed packets reach their port behind later ones. Two short runs of the promise check had 729 and 3,384 passed across a repair's flip.
With a register ahead they are dropped instead, as `overtaken`.

**Cause.** 0.5.0 replaced the waits for stuck packets by marks, which keep order only at registers. [Those waits](stuck-packets-can-meet-a-register-late.md) had many gaps, and stopped ports for 2 s.

**Not tried.** A fix needs a new wait at ports, which is a change of the protocol.

**Test.** Four tests in `tests/forwarding/test_order.py` are expected to fail, and so is `test_pauses_and_cuts_lose_only_the_packets_on_the_links_that_broke` in `tests/simulator/test_no_leader.py`.
The verdict is `flips_keep_order`.

**Found by.** [A review of loosened tests](../../runs/the-loosened-tests-of-0.5.0.md).
