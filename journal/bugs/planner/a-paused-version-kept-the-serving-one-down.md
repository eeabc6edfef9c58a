# A paused version kept the one that serves from being rebuilt

**How it showed.** A deployment's only copy died while its next version was paused on the only other switch with room. Its packets were dropped until it was resumed.

**Cause.** A rebuilt copy had to leave the paused version its room, since that was acknowledged. It could not even join it on a switch with room for both: the paused
copy pinned that switch, as if it had traffic.

**Fix.** A paused release pins nothing against its own deployment. If there is still no room, the two trade places (`rollout/trading.py`): the paused one is placed
again, on the failed switches too, behind the rebuilt one. A switch that is down counts as one that will return, as for any edit.

**Test.** `tests/rollout/test_trading.py`.

**Cost.** If such a deployment is resumed before the switch is back, its new version waits for that or for other room. Before, it went live at once.

**Found by.** A review of the fixes for failures.
