# An undelete served a version that a pause had held

**Found** in 0.7.0, on a real cluster, by a model that wrote none of the code.

**Seen.** Write a row, pause, apply with `keep_entries: false`, delete and undelete. The held version went live and the row was gone. So it was with a controller's saved config, and with a backup that was made behind a pause.

**Cause.** The latest version was kept, although one that never served has changed nothing.

**Fix.** [One commit, from the deployment's own records](../../decisions/bringing-a-deployment-back.md). `release_to_keep` takes the release that serves while the deployment is paused, for deletions and backups alike. The answer warns that the held version is left out.

**Tests.** `tests/p4runtime/test_undeleting.py`: `test_the_version_that_served_comes_back_and_not_one_that_a_pause_held`.
