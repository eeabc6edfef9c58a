# An undo to a saved version kept the old counts and registers

**Seen.** Suspected in a review of the fixes for `VERIFY_AND_SAVE`, and then reproduced. It took a save, an edit, its undo, and `COMMIT`.

**Cause.** Under a pause, an undo took its counts and registers from the version that served, whichever it restored.

**Fix.** A version records its clearing. An undo to one whose clearing a pause still holds back has that clearing.

**Test.** `test_an_undo_to_a_saved_version_starts_afresh_as_that_version_would_have` in `tests/p4runtime/test_pipelines_and_arrays.py`.

**Cost.** Versions have a `counter_epoch`.
