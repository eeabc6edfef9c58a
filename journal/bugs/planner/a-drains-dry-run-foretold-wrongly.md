# A drain's dry run foretold wrongly

**How it showed.** It said `drained`, and the drain was `blocked`, on a fabric at rest.

**Cause.** The dry run placed the moves and did not rehearse them. Nor did it make room or split again, as a real move
does.

**Fix.** It takes the same steps as a real move, dry.

**Test.** `tests/rollout/test_drains_end.py`.

**Cost.** A dry run takes as long as placing and rehearsing its moves.

**Found by.** The independent review of rollouts in 0.3.0.
