# Earlier drops hid the packets that a restore lost

**Seen.** Found by a check of the fix that counts a restore's losses. After 1,500 unread packet-ins, five restores lost 168 packets and
counted 108.

**Cause.** A restore's loss is what has entered and not come out. Drops of packets that never entered, or that also count as delivered, were
taken to have come out.

**Fix.** They are left out. Excess is dropped both at a port and inside, so an endpoint counts what it sheds apart.

**Test.** `test_earlier_drops_outside_the_routes_hide_none_of_them` in `tests/rollout/test_stops.py`.

**Cost.** Reports have one more count, `shed_excess`, which is not shown. Excess that 0.3.0 shed is not in it.
