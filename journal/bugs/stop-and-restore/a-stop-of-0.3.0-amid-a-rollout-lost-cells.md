# A stop of 0.3.0 amid a rollout lost the cells of a resized register

**Seen.** The edit went live after the upgrade with an empty register.

**Cause.** That stop forgot the serving release, so no build had the id under which the cells were saved.

**Fix.** `old_cells.hand_on_cells_of_forgotten_release` saves them under the edit's id, in the shape of the live version's document.

**Test.** `tests/cluster/test_waiting_edits.py`.

**Cost.** None.

**Found by.** The model that mended the conversion, with stores that each release had made.
