# A row that named a held version's member was confirmed, and packets did not meet it

**Seen.** Found by a check of the fix for writes behind a held undo. The member's argument was too wide for the version that served. The
row got OK, and packets went on missing.

**Cause.** The member was copied to the serving version's entries along with the row, and only the row was checked against that version.

**Fix.** Each member and group that is brought along must fit too, or the write is `FAILED_PRECONDITION`.

**Test.** `test_a_row_is_refused_if_the_member_that_it_brings_does_not_fit_the_serving_version` in `tests/writes/test_two_lineages.py`.

**Cost.** None.
