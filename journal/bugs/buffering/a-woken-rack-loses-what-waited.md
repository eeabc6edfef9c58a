# A rack that wakes just after new routes loses the packets that waited

**Found by** a model that tested the real system after [the change to sweeps](../../decisions/waiting-and-unknown-packets.md), and wrote none of it.

**Seen.** A rack is paused for 5 s, its deployment is edited or its leaf drained, and it wakes within 1.5 s. All that waited counts as `switch_failure`. After 4 s nothing is lost. 0.5.0 dropped those packets sooner, as `no_path`.

**Cause.** Two generations' invitations lie in its socket, and it promises both. Its first config withdraws the older, and `NodeMachine.remove` hangs up to take that promise back.
The leaf has by then put its whole buffer into that session, for the newer.

**Fix.** A neighbour's packets come only behind its own `Rebind`. So a node that removes a generation with an unanswered promise keeps the session, and hangs up only if that `Rebind` comes.
The leaf has removed the older generation, and answers `Unbind`. The rule is in `remove`, so it also covers a third invitation that takes the first one's tags, and a `Recall` that lay in the socket.
To keep the withdrawn generation until the answer would have held its tags, which the next routes are likely to need.

**Test.** `test_a_woken_rack_ends_the_session_only_if_its_leaf_would_use_a_withdrawn_invitation` in `tests/rollout/test_waiting_packets.py`. It hands the invitations over itself, since simulated nodes cannot dial a paused one.

**Cost.** None.
