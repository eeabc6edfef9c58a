# A pause cancelled a committed clearing

**Seen.** Found by a model that wrote none of the code. A `VERIFY_AND_COMMIT` was paused and overtaken by an edit. It was answered OK, and the rows and cells were back.

**Cause.** Any clearing under a pause was taken for a saved config, which an edit replaces.

**Fix.** `Deployment.committed_epoch` records the commit. An earlier release did not, so a clearing that is paused at the upgrade counts as saved.

**Test.** `test_a_clearing_is_owed_from_its_commit_until_an_undo` in `tests/control/test_submitting.py`.

**Cost.** None.
