# Keeping a flow in order across a flip

> **Superseded in part.** A flip still holds packets behind `close` markers, but a port's hold no longer gives up after 150 ms. After a failure, order at a register rests on [marks](../../docs/design/forwarding.md#order-at-a-register).

**Problem.** A packet must see every register write by the earlier packets of its flow. The protocol as first
written held packets only for a hand-over. But where the owner stays and the route to it changes, the first
packet on the new route can overtake the last on the old. The counts then have no gap and no repeat, which
is all that the outside check asks, and are still in the wrong order. The same race at the far end shows TCP
a reordering.

Sequence numbers would cost bytes in every packet. Holding at the ingress until the old generation has closed
would need a message back across the fabric. But the `close` marker already follows the last old packet, so
the new entry can simply wait for the old one on the same node.

Machines joined in memory, 500 random interleavings of one flip under traffic:

| | without the hold | with it |
|---|---|---|
| a `Run` waits for older `Run`s of its registers: runs with counts out of order | 345 | 0 |
| a `Deliver` waits for older ones of its port: runs with a flow reordered | 294 | 0 |

Random interleavings are far harsher than sockets. Between Linux hosts (`tests/emulator/node/linux_hosts.py`), TCP at
40 Mbit/s through six flips had no retransmission and nothing out of order in five runs with the hold on
deliveries, and in three without it too. There the paths differ by two hops, in one process.

The first hold keeps a promise, so it has no limit. The second is a courtesy, and a frozen switch in the
old generation would make it stall all of a port's traffic until the fence. It gives up after about 150 ms.
On a full machine, where closing takes longer than that, a flip can still reorder.
