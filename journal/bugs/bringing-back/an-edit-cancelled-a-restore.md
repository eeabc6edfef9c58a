# Another client's edit cancelled an undo, a restore or an undelete

**Seen.** `store restore --only` was acknowledged, an `apply` came before it served, and the backup's rows never came. By reading, a saved config could likewise replace an undeleted deployment's rows, whose last copy the undelete had used up.

**Cause.** A version that is overtaken has changed nothing. That is right for an edit, whose successor brings a file of its own. It is wrong for a version whose purpose is to bring data back.

**Fix.** Such a version is marked, and the next edit waits until it serves. After 10 s the edit gets 503, so that an undo can have its turn. An undo or a restore may still call it off, and so may an edit behind a pause or a stop. So may one that has waited 10 s for a version that is stuck, since it may be the remedy. The rows are then still in the history or the backup.
An edit that starts from the waiting version's rows, as after an undelete, waits only if it is a saved config.
The other way was to let the edit start from the waiting version. That would break the rule that a version which never served has changed nothing.

**Also.** A restore of the whole store took `register_losses` from 5 to 1. It kept the higher count by a deployment's id, and an undelete gives a new one. It now goes by the name as well.

**Test.** `tests/rollout/test_data_on_its_way_back.py`.

**Cost.** An edit that follows such a version at once waits for its rollout.

**Found by.** Models that wrote none of the code.
