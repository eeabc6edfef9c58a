# Every step looked at every tenant while a machine was away

**Found by** profiling the leader [on eleven machines](../../runs/a-machine-that-is-away.md).

**How it showed.** During a cut a step took 0.18 s on average, and each edit needs several.

**Cause.** A step for one edit looks only at that deployment, unless something is amiss. Buffered packets counted as amiss, and a silent rack has them for as long as it is silent. So did each report of a dead link, and those arrive for seconds.

**Fix.** Buffered packets alone widen no step (`rollout/view/observed.py`). After a slow wide step the leader rests from them, and meanwhile only a node that goes or comes widens one (`rollout/focus.py`). A step now takes 0.09 s.

**Test.** Three in `tests/rollout/test_absent_machines.py`, of steps and of a slow leader. The last of them was not run on the earlier code.

**Cost.** During a rest, a dead link wakes only its own deployments. The others are looked at up to a rest later.

**What the fix broke.** `test_a_detour_round_a_dead_switch_keeps_its_room_until_the_start` then overloaded a link. A deployment without a path waited for a switch that its routes did not cross, so that switch's return did not wake it, and a new deployment took the room.
Only its buffered packets had kept it in every step. Now a change of any node or link that stranded routes miss wakes their deployment, with or without packets. The test of that is `test_idle_flows_without_a_path_get_a_returning_switch_before_a_new_deployment_does`. The runs on eleven machines were made before this.

**Still open**, by reading. That room is not reserved across a stop, so the result rests on the stranded deployment being routed before the new one.
