# A repeated edit said that it had discarded nothing

**How it showed.** In the promise check, an edit was answered with 6 discarded writes. After one more edit, its repeat said 0.

**Cause.** The count was worked out again from the latest version.

**Fix.** It is stored in the edit's receipt. If writes raced the edit, the receipt is corrected before the answer. A leader that dies
between those two commits leaves a count without the racing writes, so a repeat counts again while the log's head still knows them.

**Test.** `tests/control/test_submitting.py`, `test_a_repeated_edit_says_again_how_many_writes_it_discarded` and
`test_a_repeat_counts_the_racing_writes_that_a_leader_died_before_noting`.

**Cost.** One more commit for a keyed edit that discards racing writes.

**Found by.** Following the reviews' leads, or mending their finds.
