# An edit beside a silent rack reordered the other racks' flows

**Seen.** It was a documented limit. A test with 8 s of packets on the old routes showed it.

**Cause.** An invited rack may keep old routes open for good. So every `Deliver` of a generation with such a rack waited for only 2 s, even where the old routes were about to close.

**Fix.** [The 2 s begin only on evidence](../../decisions/order-at-a-port.md). A rack that keeps old routes open sends `flush` through them, behind the other racks' last packets.

**Test.** `test_an_edit_beside_a_rack_that_is_out_of_reach…` in `tests/rollout/test_port_order.py`, and `test_a_rack_that_keeps_old_routes_open…` in `tests/forwarding/test_order.py`.

**Left.** A `flush` passes the packets that an entry holds, since the silent rack may keep that hold from ever emptying. Those packets have 2 s.
