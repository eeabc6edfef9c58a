# A drain took a switch that a starting change counted on

**Seen.** A review of the fix for [a link's drain that stranded an edit](../planner/a-links-drain-stranded-an-edit.md) suspected it, and a test
showed it. A change that retired a rack's uplink waited for its new nodes. The drain of the rack's other switch was granted meanwhile, so
that the planner's next fabric had no path for its flows, or no way to load a paused version. The same happened if the drain was granted
during the change's trial.

**Cause.** Drains were rehearsed only on the fabric that the planner had, and a trial only beside the drains that it knew of.

**Fix.** Whichever of the two is decided later is also held against the other: the rollouts, and the deployments that use a link which is to
go, are routed without both. A drain that this blocks is tried again once the change is undone.

**Test.** Two in `tests/rollout/test_fabric_changes.py`, whose names have `counts_on`.

**Cost.** While a change is starting, each drain is rehearsed twice.
