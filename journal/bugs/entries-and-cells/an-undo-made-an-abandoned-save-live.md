# An undo made an abandoned save live

**Seen.** Found by a model that wrote none of the code. After a save, a `RECONCILE_AND_COMMIT` and `rollout undo`, the saved config served, and a register was gone for good.

**Cause.** The command and the guard restored the version with the number before, whether or not that had served.

**Fix.** Both ask `Client.version_before` for the last earlier version that served. If that is no longer kept, the user must name one.

**Test.** `test_an_undo_goes_back_to_the_version_that_served_and_not_to_an_abandoned_save` in `tests/p4runtime/test_unserved_versions.py`.

**Cost.** One more request. To step back among held versions takes `--to`.
