# A shrink gave a row the bucket of its earlier life

**Seen.** Found by a review of the fixes for meters. A row was deleted and inserted again, and its bucket emptied. After its table had shrunk, 49 more packets were green.

**Cause.** A deleted row's cell keeps its mark, so two cells claimed the row. The one at its new place won, or else the one with the higher index.

**Fix.** The one that was used last wins, and the others are cleared.

**Test.** `test_a_row_that_was_deleted_and_inserted_again_keeps_the_buckets_that_it_last_used` in `tests/emulator/engine/test_buckets.py`.

**Cost.** At each flip the owner looks at every cell in use of a direct meter with rates, even if no row has moved.
