# The rates of rows that were not taken filled a direct meter

**Seen.** Found by a check of the clients and connectors. A version with `keep_entries` had a file with rated rows. The rows were rightly
not taken, and then an insert into the empty table was refused as full.

**Cause.** The hidden table of rates was new, and so was filled from the file.

**Fix.** It starts empty where its owner's rows are the present ones.

**Test.** `test_the_rates_of_rows_that_a_kept_version_does_not_take…` in `tests/control/test_submitting.py`.

**Cost.** None.
