# A dead primary's pipeline wiped its successor's writes

**Seen.** Found by a check of the controllers' interfaces. A primary sent `VERIFY_AND_COMMIT` and died. Its successor was told at once that
it was the primary, and wrote a row. Then the pipeline landed, and the row was gone.

**Cause.** A new primary waited for the old one's calls. But an edit outlasts a call that is cancelled.

**Fix.** The leader notes such an edit, and a new primary is told only once it has ended.

**Test.** `test_a_new_primary_is_told_only_after_the_edit_of_one_that_died` in `tests/control/test_submitting.py`.

**Cost.** A takeover waits for any edit of that deployment whose caller has given up.
