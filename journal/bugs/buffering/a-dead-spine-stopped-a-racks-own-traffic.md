# One dead spine stopped a rack's traffic to itself

**How it showed.** With no leader, the only spine died. None of 120,000 packets between two ports of one rack arrived, though their route
was whole, and 24,131 overran the buffer.

**Cause.** A bug of [the fix for switches with no way on](packets-waited-on-a-switch-with-no-way-on.md). A last segment that had lost all
other switches refused every packet, even where those for other racks had no path through any leaf.

**Fix.** After 2 s such a refusal turns soft, and the rack heeds it only while another of its hops does not refuse. An idle leaf would never
notice a silent spine, so the rack sends it `Doubt`, and it probes its links.

If one leaf had lost its uplinks and another had not, all packets still waited for a leader. Now a soft refusal says whether the segment has a twin: no registers,
and a copy on another switch. The rack then takes its backup. That passes the few packets that are stuck on the leaf, but they have met every segment.

**Open** where the segment has registers, or no other copy. Only running a packet tells whether it stays in the rack. On that leaf, those that do not are
stuck with it, and are lost unless its links heal. Sent elsewhere, those that do would meet other cells than their flow's, or no copy at all. So all wait, untouched. That is a choice: the leaf could run them all, and hand those for other racks back through the rack.

**Test.** The two `…still_reaches_itself` in `tests/rollout/test_dead_links.py`. The one after them is expected to fail.

**Cost.** One message and three fields. A rack's packets to itself wait for 2 s, and for two fences if the spines are only silent. After that, packets for
other racks wait on the leaf, and die with it. That includes a program whose only copy is on that leaf. Where the rack takes its backup, later packets for other racks
pass those on the leaf: if its links heal, these arrive [out of order](../packet-order/stuck-packets-can-meet-a-register-late.md). They have met every register by then.

**Found by.** A review of the fixes for failures.
