# An undo that came in time applied the undone edit's presets

**Seen.** Found by a model that wrote none of the code. Flows that had counted 20 counted 2, although no packet had met the version with the presets.

**Cause.** A register that a file did not name took the presets of the latest build, not of the one with the cells.

**Fix.** A version [inherits from the one that serves](../../decisions/inheriting-from-what-serves.md).

**Test.** `test_presets_of_a_version_that_never_served_are_not_inherited` in `tests/control/test_builds.py`, and the model in `tests/p4runtime/one_register.py`.

**Cost.** An edit is compiled and placed twice if the edit before it changes an array and flips meanwhile.
