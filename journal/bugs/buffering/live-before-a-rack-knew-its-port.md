# A version was live before a rack could know its port

**How it showed.** A port moved to a rack that was paused whole. That version was rightly not live, but the next was. The woken
rack lost 300 of 300 packets, uncounted.

**Cause.** An endpoint counted as knowing its ports once any older generation named it, even one whose invitation never arrived.

**Fix.** Each port is judged by its endpoint and VNI, and only a generation that the endpoint has reported counts.

**Test.** `test_no_version_is_live_while_a_silent_rack_cannot_learn_its_port` in `tests/rollout/test_partitions.py`.

**Found by.** The independent review of forwarding in 0.3.0.
