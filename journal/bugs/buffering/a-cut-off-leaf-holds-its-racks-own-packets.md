# Open: a leaf with no uplinks can hold its rack's packets to itself

**Seen.** With no leader, a leaf has lost all its uplinks, and runs a last segment that has registers or no other copy. The rack's packets
to itself wait. Beyond 128 MB they are dropped, and counted.

**Cause.** They wait with the packets that another leaf could take out of the rack.

**Fix.** For other segments it is [mended](a-dead-spine-stopped-a-racks-own-traffic.md).

**Test.** `test_a_rack_reaches_itself_though_the_leaf_that_owns_its_register_has_no_uplinks` in `tests/rollout/test_dead_links.py` is expected to fail.
