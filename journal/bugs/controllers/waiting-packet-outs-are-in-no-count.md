# Packet-outs for a rack that is down are in no count for 28 s

**Found by** a model that tested the real system after [the change to sweeps](../../decisions/waiting-and-unknown-packets.md), and wrote none of it.

**Seen.** A status had `waiting` 0 and `counts_age_s` 2, and lacked packet-outs of 27.9 s before that never arrived. 0.5.0 never counted them.

**Cause.** `control/p4runtime/streams.py` reports none as waiting, starts the 14 s afresh for each batch, and waits even for a rack that is known to be dead.

**Open.** No fix was tried, and it has no test. The simulator has no streams.
