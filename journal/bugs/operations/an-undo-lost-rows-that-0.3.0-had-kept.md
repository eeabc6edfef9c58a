# An undo to a version for which 0.3.0 had kept entries lost them

**Seen.** Suspected in a review of the fixes for undos, and then reproduced. After a version with bad entries, the undo kept the bad ones.

**Cause.** Version 0.3.0 did not store what such a version started from.

**Fix.** The edit that follows such a version stores the entries that it ends with, and an undo goes back to those. For a version that was
replaced before the upgrade, 0.3.0 stored nothing to go back to, so that undo keeps the present entries.

**Test.** `test_an_undo_finds_the_entries_that_an_earlier_release_kept_for_a_version` in `tests/control/test_submitting.py`.

**Cost.** That one edit stores the written entries once more.
