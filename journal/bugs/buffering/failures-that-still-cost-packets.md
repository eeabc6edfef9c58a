# Open: failures that still cost packets or an edit

A review of the fixes for failures found these. The first two follow from choices of design, so they are known issues, and their tests in
`tests/rollout/test_open_failures.py` are expected to fail. The packets are counted. Only the third is shown to have no fix, and is [a limit](../../../docs/reference/promises.md).

**The first packets to reach a switch with no way on are lost.** A leaf loses all its uplinks. It can learn of that only by a silence, which takes 0.9 s
from its first packet or probe, and the rack sends to it meanwhile. Those packets can leave it only through the rack, and a rack never carries transit
traffic. They are kept while a link may heal, and counted otherwise. Heartbeats on every idle link would start the 0.9 s earlier, and not remove it.

**Half-processed packets are dropped if their switch has missed a flip.** Only the version that began a packet may finish it. A switch that is cut off may hold
such a packet for any time, and the leader cannot know whether it does. So either every edit keeps the old segments loaded, and their room taken, for as
long as any switch is silent, or the packet is lost. On a full fabric the first stops edits for good behind one dead switch. A packet that waits there had no
path when it was sent, unless it was on its way as the cut came.

**A rack and one of its switches without power hold `live_version` back.** The leader hears exactly the same from a machine that is cut off. There the rack
would go on giving packets to the old version, through that switch. To call the new version live would be false in that case, so it cannot be done in either.

**Found by.** A review of the fixes for failures.

**Since.** Seeds 4200220 and 4200383 of the simulator's `--paths` each lose a few half-processed packets that had a path, with no leader and several nodes out.
[Traced later](../../runs/a-review-of-changed-fault-tests.md#four-seeds-that-had-stopped-failing): 4200383 is the first case above, and 4200220 was another bug, which is mended.

**Two machines that are cut from each other** lose packets after the first second if the leader is on one of them. The other's switches still reach the rest of the fabric, and get packets until the leader commits routes without them.
What they have buffered then is lost. In the simulator, three of six timings lost packets that were sent up to 2 s after the cut, and none of six did while the leader heard both sides. The real loss as `overtaken`, after 3.6 s, was not reproduced.

**Two more** have tests that are expected to fail. An owner whose standby and arbiter both die empties its gate before the recovery takes its cells (`test_gated_packets.py`).
And a starved node [takes a crash for a fence](../../decisions/signs-that-a-neighbour-runs.md#an-ended-session-is-no-sign-of-a-fence) if 32 KB are unread.
