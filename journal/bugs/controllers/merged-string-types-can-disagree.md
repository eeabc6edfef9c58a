# Two string types that an edit merges can disagree

**Seen.** Found by a model that wrote none of the code. It was read in the code, and then shown with two types of two bits: the moved key's row is read under the other type's string.

**Cause.** Both types had given out the same number, and an edit does not renumber rows.

**Fix.** In part. Types of one width now agree while the upper half of their range lasts. The rest needs the edit to rewrite the rows, or to be refused as `data_loss`. Neither was tried.

**Test.** `test_rows_keep_their_strings_when_two_crowded_types_merge`, which is expected to fail.

**Cost.** None.
