# A new string searches every row after each HTTP write

**Seen.** Beside 500,000 rows, a one-row INSERT with a new string took 4 to 6 s after each one-row HTTP write, on shared cores. 0.5.0 took 12 to 18 ms.

**Cause.** A new string must not get a number that a row has. The search for those numbers is outdated by any HTTP write or edit, and the deployment's other P4Runtime writes wait for it.

**Fix.** None was tried. An HTTP write could add its own numbers to the last search.

**Test.** `test_a_new_string_does_not_search_every_row_again_after_an_http_write` in `tests/p4runtime/test_numbering.py`, which is expected to fail.

**Cost.** None.

**Found by.** A model that wrote none of the code.
