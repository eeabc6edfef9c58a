# A repeated undo said that it had discarded no writes

**Seen.** Found by the promise check. The first answer had `discarded_writes` 4, and the repeat 0.

**Cause.** The version that it restored was no longer kept, and the answer for that case left the count out.

**Fix.** It gives the receipt's count.

**Test.** `test_a_repeated_undo_gets_its_first_answer_after_its_source_version_has_expired` in `tests/control/test_submitting.py`.

**Cost.** None.
