# A rack that wakes just after new routes loses the packets that waited

**Found by** a model that tested the real system after [the change to sweeps](../../decisions/waiting-and-unknown-packets.md), and wrote none of it.

**Seen.** A rack is paused for 5 s, its deployment is edited or its leaf drained, and it wakes within 1.5 s. All that waited counts as `switch_failure`. After 4 s nothing is lost. 0.5.0 dropped those packets sooner, as `no_path`.

**Cause.** Two generations' invitations lie in its socket, and it promises both. Its first config withdraws the older, and `NodeMachine.remove` hangs up to take that promise back.
The leaf has by then put its whole buffer into that session, for the newer.

**Open.** No fix was tried. The rack could keep a withdrawn generation until the leaf has answered its promise, which changes rebinding and the reuse of tags.

**Test.** `test_a_woken_rack_that_finds_two_invitations_keeps_the_session_of_the_later` in `tests/rollout/test_waiting_packets.py`, expected to fail. It hands the invitations over itself, since simulated nodes cannot dial a paused one.
