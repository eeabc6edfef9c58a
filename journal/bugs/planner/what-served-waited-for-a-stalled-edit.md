# What served was not rebuilt behind a stuck edit

**How it showed.** Version 2 waited for a dead switch, and the only host of version 1 died. No packet arrived for 40 s,
beside an idle switch.

**Cause.** Only a deployment's target was moved, unless it was paused.

**Fix.** If the target cannot move or is stalled, the release that serves is moved as `interim`, which now goes before
the target with no pause too. It is given up if it gets stuck itself.

**Test.** `tests/rollout/test_drains_end.py`.

**Cost.** None that was measured.

**Found by.** The independent review of rollouts in 0.3.0.
