# A table with a direct meter could not shrink round its rows

**Seen.** A check of the clients left 3 of 40 rows, and shrank the table from 64 to 16 with `keep_entries`. That was refused, as proven,
for a row that nobody had written.

**Cause.** A row of rates names the cell of its buckets, and that number was judged as if the tenant had chosen it.

**Fix.** When the table shrinks, its rates are written again with the first cells. [The buckets move with
them.](a-resized-meter-is-refilled.md)

**Test.** `test_a_table_with_rates_can_shrink_round_the_rows_that_are_left` in `tests/p4runtime/test_externs.py`.

**Cost.** None.
