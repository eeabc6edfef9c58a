# Returning controllers swept packets that had a path

**Found by** a model that tested the real system after [the change to sweeps](../../decisions/waiting-and-unknown-packets.md), and wrote none of it.

**Seen.** A rack's leaves woke while both controllers were away for 19 s. On their return 298 to 425 packets that were sent over a whole fabric were dropped as `no_path`. 0.5.0 lost none.

**Cause.** The leader went on ordering sweeps from its last reports. They reached the node ahead of the repair, and dropped all that was 14 s old by then.

**Fix.** A sweep drops only what the sweep before it found, and a node has one order on its way at most. After a slow confirmation the leader waits as long again, up to 10 s.
To order nothing while the leader hears no controller would not do: one order leaves before it can tell, and lies in the paused controller's socket.

**Test.** `test_returning_controllers_drop_no_packet_that_had_a_path_while_they_were_away` in `tests/rollout/test_waiting_packets.py`.

**Cost.** A new leader's first drop comes after 11.5 s instead of 10 s. The one late order still drops stale packets that were found before the controllers left.
