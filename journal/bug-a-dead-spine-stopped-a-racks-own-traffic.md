# One dead spine stopped a rack's traffic to itself

**How it showed.** With no leader, the only spine died. None of 120,000 packets between two ports of one rack arrived, though their route
was whole, and 24,131 overran the buffer.

**Cause.** A bug of [the fix for switches with no way on](bug-packets-waited-on-a-switch-with-no-way-on.md). A last segment that had lost all
other switches refused every packet, even where those for other racks had no path through any leaf.

**Fix.** After 2 s such a refusal turns soft, and the rack heeds it only while another of its hops does not refuse. An idle leaf would never
notice a silent spine, so the rack sends it `Doubt`, and it probes its links.

**Still open.** If one leaf has lost its uplinks and another has not, all packets still wait for a leader. Only running them tells which stay
in the rack. To run them loses all the others from the first one on, which is worse, and the backup would overtake what is buffered.

**Test.** The two `…still_reaches_itself` in `tests/rollout/test_dead_links.py`. The second is expected to fail.

**Cost.** One message and one field. A rack's packets to itself wait for 2 s, and for two fences if the spines are only silent. After that, packets for
other racks wait on the leaf, and die with it. That includes a program whose only copy is on that leaf.

**Found by.** A review of the fixes for failures.
