# A move or an upgrade ended a rack that had a register's last copy

**Found by** a model that wrote none of the code.

**Seen.** The only domain with room had crashed, and a rack was the standby. `machines move --allow-drops` or `upgrade` exited with 0, and the register was empty.

**Cause.** `departures.py` asked only of switches whether they keep a register.

**Fix.** It asks of every node. That alone still lost the register when the move began before the leader knew of the crash. So a standby that is about to end is also relieved first by a rack that stays (`standbys.racks_to_relieve`). If no rack can, the owner is alone until the rack is back, and its crash then would lose the register.

**Test.** `tests/rollout/test_rack_standbys.py`.

**Cost.** One more generation of routes for such a deployment. The operation is blocked while the rack has the last copy.
