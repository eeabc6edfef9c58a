# Silence dropped packets after 2 s, or at once

**Found by** the promise check, and by fresh seeds of the simulator on 0.5.0: `--paths` 9100210.

**Seen.** Packets counted as `no_path` although their switch or rack was only paused or cut off for some seconds.

**Cause.** The leader swept packets that waited for silent switches after 2.25 s, only so that some count showed them within 5 s. Packets for a silent rack were
dropped at once by its switches.

**Fix.** [A node drops only what it has buffered for 14 s](../../decisions/waiting-and-unknown-packets.md), and reports what waits. Packets wait for a silent rack too.
The new check found a sibling in seed 79: a group for which the router found no route, though one seemed to exist, dropped at once. Amid silence it now waits.

**Test.** `tests/rollout/test_waiting_packets.py`. `--paths` checks in every tick that no younger packet has been dropped, until a node is killed.

**Cost.** Buffers hold 14 s of traffic instead of 3 s. A switch that holds such packets drains up to 16 s later.
