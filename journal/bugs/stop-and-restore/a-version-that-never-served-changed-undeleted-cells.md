# A version that never served changed an undeleted deployment's cells

**Found by** a model that wrote none of the code, on a real cluster, before undeleted cells were released.

**Seen.** After an `undelete`, and before anything was live, an edit removed a register and was undone. Its cells were gone with `register_losses` 0. Likewise an overtaken preset overwrote a saved cell,
and an overtaken widening got the original file refused.

**Cause.** Until a deployment that has come back serves, its latest version stands in for the serving one. After one edit, that is no longer the version that came back.

**Fix.** In that time, an edit must leave the registers that have saved cells as they are, or it gets 409. So the latest version always describes them. Keeping the first release beside the target
would refuse nothing, but is a fourth kind of release for the planner and the collection of blobs, and was not built.

**Test.** `tests/p4runtime/test_undeleting.py`, `test_edits_that_overtake_an_undelete_keep_its_cells`.

**Cost.** Such an edit has to wait for the rollout, which takes about a second unless it is blocked.
