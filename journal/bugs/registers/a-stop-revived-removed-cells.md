# A stop revived cells that an edit had removed

**Found by.** A model that wrote none of the code.

**How it showed.** With `copies: 1`, a shrink removed every written cell, and a later edit grew the register again. After a stop and a start, the old cells were back.

**Cause.** A reading with no pages was skipped, so the store kept its older pages.

**Fix.** Such a reading deletes the stored pages of an earlier term.

**Test.** `test_a_reading_with_no_written_cell_replaces_the_cells_of_an_earlier_term`.

**Cost.** None.
