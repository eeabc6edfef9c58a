# An undelete forgot the last file, and never ended with an owned table

**Found** in 0.7.0, on a real cluster, by a model that wrote none of the code.

**Seen.** The latest version was a controller's. After an undelete, applying the unchanged file reverted a modified row, revived a deleted one and emptied a value set. With `owned_tables`, every undelete failed and left the table empty.

**Cause.** Only the version's `document` was kept. A controller's document has no rows, so the file's rows were taken for written ones, and nobody may write to an owned table.

**Fix.** [One commit, from the deployment's own records](../../decisions/bringing-a-deployment-back.md). The version comes back with its own `file` and its own catalog.

**Tests.** `tests/p4runtime/test_undeleting.py`: `test_a_controllers_version_comes_back_with_the_last_file_and_its_owned_rows`.
