# Packet-outs for a rack that is down are in no count for 28 s

**Found by** a model that tested the real system after [the change to sweeps](../../decisions/waiting-and-unknown-packets.md), and wrote none of it.

**Seen.** A status had `waiting` 0 and `counts_age_s` 2, and lacked packet-outs of 27.9 s before that never arrived. 0.5.0 never counted them.

**Cause.** `control/p4runtime/streams.py` reports none as waiting, starts the 14 s afresh for each batch, and waits even for a rack that is known to be dead.

**Fix.** `control/p4runtime/packet_outs.py` has one record of each accepted packet-out, with its own time. The status shows it as `waiting` until it has entered or has been counted.
The record outlasts its stream, so a cancelled stream's packets still enter. If a relay never returns to send its packets again, they are counted after 35 s.
Packets that cannot have entered are known drops, as `no_path`. A dead rack is given 5 s to restart.

**Test.** `tests/p4runtime/test_waiting_packet_outs.py`. The lost relay has no test.

**Cost.** A write to the store each second while packet-outs are given up.

**If the leader fails**, only a relay sends the packets again. The others are counted by the next leader, from a number in the store. That was at first stored only after an offer had failed, and once a second, so up to 2 s of packet-outs were in no count.
A task of its own now stores it once a packet-out has waited for 50 ms, which takes at most twice that. The number only rises until none is left, so a stream that is always full costs a few writes.

**What is left is a limit.** A packet-out reaches the leader's machine at one moment, and a record of it is durable at a later one. If the machine dies in between, no survivor has seen it, and the controller expects no acknowledgement.
To store before each offer would not end that: the packets behind it would wait in the socket, and die there.
