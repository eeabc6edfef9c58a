# A split that was known to be wrong went on serving

**Seen.** Behind a pause, and where the new split did not fit, an earlier compiler's split kept the traffic.

**Cause.** Only a deployment's latest version was ever split again.

**Fix.** The release that has the traffic is split again first, and replaced as for a drain, with the paused version waiting behind it. It keeps its own entries, and not those of the latest version.

A new split also used to get only the room that was free. Where the old one is known to be wrong, and no pause holds a later version, other deployments now move for it, as for an edit.

**Open:** where no new split fits even so, the old one still serves, with a warning and an event, and is tried again. The only other choice is to drop all the packets of an acknowledged deployment, for a fault that touches some.

**Test.** `tests/rollout/test_outdated_splits.py`, where the open case is expected to fail.

**Cost.** The serving version needs room for both of its splits, beside the paused version.

**Found by.** A model that listed the known issues.
