# Packets that awaited a reprogramming were swept after 14 s

**Found by** a model that tested the real system after [the change to sweeps](../../decisions/waiting-and-unknown-packets.md), and wrote none of it.

**Seen.** With a reprogramming of 19 s, and the other copy killed, 241 packets were dropped as `no_path`. The promise is 20 s, and 0.5.0 lost none.

**Cause.** `sweeps.py` treated a wait for a switch that is sure to return like a wait for a silent one.

**Fix.** Packets that wait for no silent node are not dropped until 20 s after the leader first saw their deployment's packets on that node.
So if others have long been waiting there for a silent node, they are still sure of only 14 s.

**Test.** `tests/rollout/test_waits.py` now has reprogrammings of 19 s. Its test that demanded a drop after 16 s demands none after 18.5 s, and one after 21 s of a 25 s reprogramming.

**Cost.** Such packets take room for up to 6 s longer.
