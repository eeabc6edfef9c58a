# A drain or a crash raised a version's bytes

**How it showed.** A program that fitted one large switch was acknowledged with 2 bytes. When the large switches were
drained it was split again for the small ones, the drain was `ready`, and every frame of the size that the status had
promised was dropped as `too_big`.

**Cause.** Only moves that make room for another deployment compared the new split's bytes with the old one's. Drains,
rebuilds after a crash and changes of the fabric took any split within the fabric's budget.

**Fix.** `intent.rearrange`, through which every move goes, turns back a build that adds more bytes than the release it
replaces. The deployment is then reported as stuck, with both figures, and the drain is blocked. The splitter's budget
is not lowered instead, since it would leave clones out to meet it.

**Test.** `tests/rollout/test_splitting_again.py`.

**Cost.** Such a drain is now blocked, and such a deployment stays short of the copies that a crash took, until its
tenant applies it again or the switch returns.

**Found by.** The independent review of the promises in 0.3.0.
