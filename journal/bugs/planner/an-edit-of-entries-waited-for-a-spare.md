# An edit of entries waited 30 s for a spare copy

**How it showed.** A review of the fixes for failures ran `tests.simulator --lasting` seed 7000009. A switch was dead for good. An edit that changed only entries
was acknowledged, and was not live 15 s later.

**Cause.** The edit replaced the dead switch's copy on a switch that now ran another deployment's last copy, and so could
not be drained. A flip waits 30 s for such a copy, since the new version's own traffic might keep it from ever being
loaded. But this version had the same chain, demand and living copies as the one that served.

**Fix.** Such a version flips as soon as it is known that the copy can be neither loaded nor moved.

**Test.** `test_an_edit_of_entries_does_not_wait_for_a_spare_copy...` in `tests/rollout/test_drains_end.py`, and the seed.

**Cost.** If the dead switch returns within those 30 s, its copy is no longer in use, and has to be placed there again.
