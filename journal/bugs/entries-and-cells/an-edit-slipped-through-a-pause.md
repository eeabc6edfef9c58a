# An edit slipped through a pause, and erased a register

**Seen.** Found by a check of the core. Under a pause, an edit with `keep_entries` that only removed the declaration of an unused register
became live. The undo could not bring the cells back, and no loss was reported.

**Cause.** An edit that no switch can tell from the target takes the place of that release at once. Nothing asked whether that release also
served, under a pause.

**Fix.** Under a pause, such an edit gets a release of its own, and waits.

**Test.** `test_a_pause_holds_back_even_an_edit_that_changes_nothing` in `tests/rollout/test_edits.py`.

**Cost.** Such an edit takes a flip when it is resumed.
