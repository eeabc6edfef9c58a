# Every step looked at every tenant while a machine was away

**Found by** profiling the leader [on eleven machines](../../runs/a-machine-that-is-away.md).

**How it showed.** During a cut a step took 0.18 s on average, and each edit needs several.

**Cause.** A step for one edit looks only at that deployment, unless something is amiss. Buffered packets counted as amiss, and a silent rack has them for as long as it is silent. So did each report of a dead link, and those arrive for seconds.

**Fix.** Buffered packets alone widen no step (`rollout/view/observed.py`). After a slow wide step the leader rests from them, and meanwhile only a node that goes or comes widens one (`rollout/focus.py`). A step now takes 0.09 s.

**Test.** Three in `tests/rollout/test_absent_machines.py`, of steps and of a slow leader. The last of them was not run on the earlier code.

**Cost.** During a rest, a dead link wakes only its own deployments. The others are looked at up to a rest later.
