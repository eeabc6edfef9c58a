# A stall in a flip reordered a flow

**How it showed.** A check of the core promises paused the old hosts for 0.5 s as an edit flipped. Up to 114 packets of one flow came after later ones.

**Cause.** A `Deliver` gave up on the older one after 150 ms, long before a silent neighbour is fenced.

**Fix.** It waits 2 s, so a stall either ends in time or has become a failure. That had [a gap](a-fence-in-a-flip-reorders-a-flow.md).

**No fix is possible** for a stall of any length. Let a packet be stuck on the old routes for longer than its port's later packets take to fill the rack's
memory. The rack must then deliver those, which reorders the flow, or drop packets that have a path, or the stuck one must be dropped although it has one.
The fifth promise forbids the last two. So the wait has a bound.

**Open.** That bound is 2 s and not the memory, since the wait stops all of the port's flows. That is a choice, so a stall that lies between the two is a known issue.

**Test.** The two that use `order_after_a_stall_in_a_flip` in `tests/forwarding/test_order.py`. The second is expected to fail.

**Cost.** When old routes are slow to close, as in a repair round a paused switch, the port's packets are up to 2 s late, and come in a burst.

**Found by.** A check of the core promises.
