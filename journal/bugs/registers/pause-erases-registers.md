# A pause of a few seconds erased every cell

**Seen.** Owner and standby were paused for 4 s, and 160 became 0. One pause was enough while another tenant's edit reprogrammed the standby.

**Cause.** Once packets were buffered, any path was better than none. The new routes had an empty owner, and the silent holders were told on waking to drop their cells.

**Fix.** `rollout/custody.py`. Holders that are silent or cut off stay keepers, and their segment has no host until one of them is back, or all are known to be dead.
A gate before each commit checks that the new owner gets the cells.

**Tests.** `tests/rollout/test_keepers.py`: pauses of 4 to 100 s, a change of leader, cut links, a drain, and a standby that is being reprogrammed.

**Cost.** Availability. The flows are dropped, and counted, for as long as the silence lasts. A machine that dies with all the holders and its supervisor
is silent for good, so the operator must say so, with `drain --allow-drops`. If the standby was silent too, a loss is still reported, since it may have stood in unheard.

**Found by.** The independent review of forwarding in 0.3.0.
