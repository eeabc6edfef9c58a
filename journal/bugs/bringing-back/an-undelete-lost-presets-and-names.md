# An undelete lost inherited presets, and the names of unnamed externs

**Found** in 0.7.0, on a real cluster, by a model that wrote none of the code.

**Seen.** Packets read 0 for a preset of 77 that the latest version had inherited. A deployment of 0.6.0 with an unnamed direct counter lost its counts at the first edit after an undelete.

**Cause.** What was kept was a list of seven fields, which lacked `Version.given_presets` and `Deployment.kept_names`.

**Fix.** [One commit, from the deployment's own records](../../decisions/bringing-a-deployment-back.md). Both records are kept whole. The presets are restored as for an undo.

**Tests.** `tests/p4runtime/test_undeleting.py`: `test_inherited_presets_come_back`. `tests/cluster/test_meanings_of_schema_6.py` for the names.
