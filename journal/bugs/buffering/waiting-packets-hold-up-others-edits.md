# Packets that wait for a silent rack hold up another deployment's edits

**Found by** a model that tested the real system after [the change to sweeps](../../decisions/waiting-and-unknown-packets.md), and wrote none of it.

**Seen.** One deployment sent 10 packets a second to a paused rack. The edits of another, which ran on that rack's leaves, took 30.4 and 21.1 s. In 0.5.0 they took 3.8 and 6.2 s.

**Cause.** A switch is reprogrammed only once it is empty, and keeps such packets until they are swept.

**Fix.** No routes leave packets waiting on a draining switch: they are [relocated](../../decisions/relocating-waiting-packets.md). That also covers packets that wait on a host for a rack's silent switches, and drains for maintenance.
The two edits then took 6.0 and 7.2 s on one shared core.

**Test.** `test_packets_that_wait_for_a_silent_rack_hold_up_no_other_deployment` and the tests of relocation in `tests/rollout/test_waiting_packets.py`.

**Cost.** A few route entries, and one burst of the buffered packets over two links.
