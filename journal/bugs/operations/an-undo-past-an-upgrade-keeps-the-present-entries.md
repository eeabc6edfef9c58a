# An undo to a version that 0.3.0 replaced can keep the present entries

> **Mended in 0.5.0** by refusing that undo.

**Seen.** A version with `keep_entries` was both acknowledged and replaced by Tasuki 0.3.0. After the upgrade, an undo to it brings back its
program, with the entries of the latest version.

**Cause.** Version 0.3.0 did not store what such a version started from.

**Fix.** None is known, since the store no longer has those entries. For a version that was still the latest at the upgrade, it is
[mended](an-undo-lost-rows-that-0.3.0-had-kept.md).

**Test.** The second case of `test_an_undo_finds_the_entries_that_an_earlier_release_kept_for_a_version` in
`tests/control/test_submitting.py` is expected to fail.

**Found by.** A review of the fixes for undos.
