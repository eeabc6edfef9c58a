# Idle rows with many keys held up a neighbour's writes

**Seen.** Found by a check of tenants' isolation. It took tables of 256 keys, whose rows had idle time-outs, and a controller that was
connected.

**Cause.** Rows were swept a thousand at a time, whatever their width.

**Fix.** A row counts once for each four keys, in a step's size and in the pace.

**Test.** `test_rows_with_many_keys_are_swept_a_few_at_a_time` in `tests/p4runtime/test_side_by_side.py`.

**Cost.** Rows with eight keys or more are swept more slowly, so their time-outs can come later.
