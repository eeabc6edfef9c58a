# Packets that wait for a silent rack hold up another deployment's edits

**Found by** a model that tested the real system after [the change to sweeps](../../decisions/waiting-and-unknown-packets.md), and wrote none of it.

**Seen.** One deployment sent 10 packets a second to a paused rack. The edits of another, which ran on that rack's leaves, took 30.4 and 21.1 s. In 0.5.0 they took 3.8 and 6.2 s.

**Cause.** A switch is reprogrammed only once it is empty, and keeps such packets until they are swept.

**Open.** No fix was tried. The packets would have to move to the rack's other leaf, since an earlier sweep would lose them.

**Test.** `test_packets_that_wait_for_a_silent_rack_hold_up_no_other_deployment` in `tests/rollout/test_waiting_packets.py`, expected to fail.
