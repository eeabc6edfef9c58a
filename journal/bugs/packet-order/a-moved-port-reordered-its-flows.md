# An edit that moved a port reordered its flows

**Seen.** Found twice, by models that wrote none of the code. With a queue on the way to the old rack, about 1,500 packets arrived behind later ones. With a rack 20 hops further away, 10 to 12 of 40 edits reordered a flow.
Tests then showed the same for a port that is renumbered or swapped.

**Cause.** A `Deliver` waited only for entries with its port's number, on its own rack.

**Fix.** [It waits for every entry that it follows, on any rack](../../decisions/order-at-a-port.md).

**Test.** `tests/rollout/test_port_order.py`. Every world of the simulator now judges order at each host where no node has failed, and `--ports` aims edits at it.

**Cost.** A new or changed port delivers nothing until word has gone to the old rack and back.
