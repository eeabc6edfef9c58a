# Packets that never left for the standby ran at another entry

**Seen** in seed 395 of the simulator's roomy worlds, at 6f7671c1: a packet was delivered after the last of its three segments alone.
A few commits later that seed passed, only because its history had changed. No release had the bug.

**Cause.** An owner that has yielded passes its packets to the standby. Those in an outbox already bear the next hop's tag. When that link
died they were buffered, and when the owner ran again they went back to its loop with that tag. On the owner the same number named another entry.

**Mended** by `Batch.addressed_to`, which a packet now passes on its way from the buffer to an entry. `tests/forwarding/test_standbys.py` builds the case
by hand. Its first version passed without the fix, since both entries happened to have the same number.
