# A saved version that was split again kept the old counts

**Seen.** Found by a check of the fix that names clearings by the store's serial. A drain between `VERIFY_AND_SAVE` and `COMMIT` had the
saved version split for smaller switches, and it then began with the last one's counts.

**Cause.** That fix had lost the rule that a version keeps its own epoch. Under a pause it took that of the version that served.

**Fix.** A job that compiles a version again is given its epoch, and takes counts and registers only from builds that have it.

**Test.** `test_a_version_that_is_split_again_keeps_its_own_counter_epoch` in `tests/control/test_builds.py`.

**Cost.** None.
