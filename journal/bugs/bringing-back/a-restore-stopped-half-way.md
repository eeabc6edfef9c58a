# `restore --only` stopped half way, and could be neither finished nor undone

**Found** in 0.7.0, on a real cluster, by a model that wrote none of the code.

**Seen.** A table of 8 had 5 rows, and the backup had 5 others. The command failed at the fourth row. Live packets met a mix of both, every repeat failed alike, and an undo was refused. It was the same if an edit since the backup had removed a table or an action, or had given a table to the file. Behind a pause, the backup's rows reached the version that served at once.

**Cause.** The version was acknowledged first. Its rows then went in as ordinary writes, which must also fit the version that serves. Nothing tried them beforehand, and nothing took them back.

**Fix.** [One commit, from the deployment's own records](../../decisions/bringing-a-deployment-back.md). The backup's log becomes a lineage that only the new version has.

**Tests.** `tests/p4runtime/test_undeleting.py`: `test_a_restore_needs_no_place_for_its_rows_in_the_version_that_serves`. `tests/api/test_history.py`: `test_a_restore_whose_rows_do_not_fit_changes_nothing`.
