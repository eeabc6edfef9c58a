# A backup passed the packets that its failed hop had sent on

**How it showed.** On the rig, a rack gave up its leaf and took the backup, while an earlier packet was inside the leaf's silent link to the owner. That packet met the register later, and nothing reported it.
So could one that a killed switch had passed to a slow neighbour, and one that was stuck on a switch which came back before it had missed its source.

**Cause.** A backup was taken at once. `Overtaken` drops what is stuck, but it travels *behind* the packets that are on their way, and starts only when the far end notices.

**Fix.** The backup waits until the old way is empty or sealed. The routes name the hops beyond each hop that has a backup, and a flooded `Bypass` asks for a `Flush` through each of them.
See [forwarding.md](../../../docs/design/forwarding.md#order-at-a-register). Nobody waits for the failed node itself: its neighbours fence it, and an ended session gives no more packets.

These lost:
- To judge at the owner. Packets of the old way and of the new come with the same tag, often on the same link, and mixed with those of other sources.
- A flush backwards from the owner through all sources. Any silent switch of the deployment would hold up every backup.

In a flip the wait made a gap of its own. The packets reached the next dead end only after their routes had closed, and for a moment no switch announced them as stuck.
So the first goes on announcing them for 300 ms. `test_a_host_that_is_fenced_as_a_flip_leaves_it_reorders_no_flow` showed that.

Random runs on the rig showed a flip's later packets leaving by one leaf, while earlier ones were queued for the other. If both leaves were then lost, the earlier ones entered again too late.
Now the new `Ingress` waits for that queue.

**Test.** In `tests/forwarding/test_overtaking.py`, `test_a_packet_that_is_inside_a_cut_link_does_not_come_out_behind_later_ones` and the rest.

**Cost.** Packets with a register beyond the failed hop take their backup a round trip later after a crash. After a pause or a cut it is one more fence time, about 0.9 s, and
1.5 s if a switch beyond has failed too. They are buffered meanwhile. The datapath no longer turns to those backups by itself. The failure of the last register's own switch costs nothing more.
Protocol: `bypass` on links, `via` in `flush` and `flushed`, and `hops_beyond` in routes.

**Found by.** A review of the fixes for order.
