# A split that was known to be wrong went on serving

**Seen.** Behind a pause, and where the new split did not fit, an earlier compiler's split kept the traffic.

**Cause.** Only a deployment's latest version was ever split again.

**Fix.** The release that has the traffic is split again first, and replaced as for a drain, with the paused version waiting behind it. It keeps its own entries, and not those of the latest version.

A new split also used to get only the room that was free. Where the old one is known to be wrong, and no pause holds a later version, other deployments now move for it, as for an edit.

Where no new split fits even so, the old one served until 0.6.0. Now its ports drop its packets, and `tasuki upgrade --check` says so beforehand. That a split is wrong is stored with it when its store is converted.
It used to come with the new split, so it was unknown just where none could be made.

| also weighed | why not |
|---|---|
| Only the check | A planned stop is the only way from an earlier release, and nothing makes the operator check first. |
| Refuse to start | One tenant's program would keep every tenant down, and the store shut. |
| Drop from the first packet after the upgrade | Most such splits are replaced within seconds, with nothing lost. |
| Lay routes with no hosts | The registers would have no owner, so they could not be read, written or moved. |

**Test.** `tests/rollout/test_outdated_splits.py`, and `tests/cluster/test_upgrade_check.py` on a real store of schema 4.

**Cost.** The serving version needs room for both of its splits, beside the paused version.

**Found by.** A model that listed the known issues.
