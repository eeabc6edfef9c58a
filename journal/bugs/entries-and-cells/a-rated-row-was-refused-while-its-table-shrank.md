# A row with rates was refused while its table was being made smaller

**Seen.** Found by a check of the fix that lets such a table shrink. One to three inserts in ten got a proven 409 during the edit.

**Cause.** The row's cell in the latest version was held against the coming one, which had given it another.

**Fix.** A version that has cells of its own for a direct meter is not asked about the latest's.

**Test.** `test_a_rated_row_fits_a_smaller_table_whatever_cell_it_has_in_the_latest` in `tests/writes/test_two_lineages.py`.

**Cost.** None.
