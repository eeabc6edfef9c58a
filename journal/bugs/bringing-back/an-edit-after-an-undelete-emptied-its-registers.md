# An edit just after an undelete emptied the registers

**Found by** a model that wrote none of the code, on a real cluster, before any release had it.

**Seen.** `tasuki undelete`, and then an `apply` before the version was live. A cell that had been 5 was 0, `register_losses` was 0, and the deletion was no longer kept.

**Cause.** A version inherits its arrays from the one that serves, and none did. So the edit got new registers, and its flip forgot the saved cells of the old ones.

**Fix.** `release_with_the_cells` names the release to inherit from: the one that serves, or else the latest, if the store has cells for it. The check of types asks it too, so such an edit
is refused if it would lose the cells. It costs one look-up for each register, and only while nothing serves.

**What stays.** Until a version serves, each edit inherits from the one before it. So a loss that was accepted, or a config that was saved with a clearing, counts even if it is overtaken.

**Test.** `tests/p4runtime/test_undeleting.py` overtakes an undelete twice, in a stopped cluster.
