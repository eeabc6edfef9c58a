# A stall in a flip reordered a flow

**How it showed.** A tester of the core promises paused the old hosts for 0.5 s as an edit flipped. Up to 114 packets of one flow came after later ones.

**Cause.** A `Deliver` gave up on the older one after 150 ms, long before a silent neighbour is fenced.

**Fix.** It waits 2 s, so a stall either ends in time or has become a failure. That [can still reorder](bug-a-fence-in-a-flip-reorders-a-flow.md).

**Open.** A switch that is only short of a core is not fenced, and can be later still. With no bound it would stop all of a port's flows, and fill their hold.

**Test.** The last two of `tests/forwarding/test_order.py`. The second is expected to fail.

**Cost.** When old routes are slow to close, as in a repair round a paused switch, the port's packets are up to 2 s late, and come in a burst.

**Found by.** A tester of the core promises.
