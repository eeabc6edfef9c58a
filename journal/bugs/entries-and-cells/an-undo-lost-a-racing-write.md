# An undo lost a write that raced it

**How it showed.** The first write since an edit, sent just after an undo, was answered 200 and was gone afterwards.

**Cause.** Whether there were writes to keep was asked once, before the undo was compiled.

**Fix.** An undo holds writes back while it decides. If it does not keep the present entries, they wait until it is
acknowledged, and are then made to the restored version.

**Test.** `tests/control/test_submitting.py`, `test_the_first_write_since_an_edit_outlasts_an_undo_that_it_races`.

**Cost.** Writes wait for such an undo to be split and placed. After 30 s they get 503, with nothing written.

**Found by.** The independent review of writes in 0.3.0.
