# Another's rollout took a register's only standby

> **Mended in 0.5.0** by [a standby that keeps only the cells](../../decisions/a-standby-that-keeps-only-the-cells.md).

**How it showed.** A check of the data plane applied a deployment, for which the standby of another's register was reprogrammed,
and paused that register's owner half a second later. All packets of that deployment were dropped, and counted, for the 14 s of the pause.

**Cause.** A switch may be reprogrammed as long as each of its segments has one other copy. Meanwhile the owner alone has the latest
writes, and the standby that comes back empty must get them from it.

**Fix.** None yet. To go on from the cells in the store would lose up to a second of writes although nothing has crashed, which is
worse than counted drops. To keep two holders throughout, each rollout would first have to load a third copy of every register that it
disturbs, on a switch that must itself be drained. That is a new phase of rollouts and of their rehearsal, and full fabrics have no room for it.
The placer already prefers switches that nobody uses. Here the other deployment needed two of three.

A stand-by copy of the cells alone, on a neighbour that lacks the segment, would need no reprogramming. But its memory would be charged to no stage,
which breaks the promise that no switch exceeds its limits. Neither way has been built.

**Test.** `tests/rollout/test_lone_holders.py`, which is expected to fail.

**Cost.** None.
