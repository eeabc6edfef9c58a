# A move or an upgrade ended a rack that had a register's last copy

**Found by** a model that wrote none of the code.

**Seen.** The only domain with room had crashed, and a rack was the standby. `machines move --allow-drops` or `upgrade` exited with 0, and the register was empty.

**Cause.** `departures.py` asked only of switches whether they keep a register.

**Fix.** It asks of every node. That alone still lost the register when the move began before the leader knew of the crash. So a standby that is about to end is also relieved first by a rack that stays. Where no rack could, [the owner was still left alone](../registers/a-standby-rack-went-unrelieved.md).

**Test.** `tests/rollout/test_rack_standbys.py`.

**Cost.** One more generation of routes for such a deployment. The operation is blocked while the rack has the last copy.
