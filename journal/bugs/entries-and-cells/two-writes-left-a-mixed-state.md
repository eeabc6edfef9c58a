# Two Writes left a state that neither order gives

**Seen.** Found by a check of the clients and connectors. Each of two calls gave a row and a register's cell its own value. After 5 of 100
pairs, packets met the row of one and the cell of the other.

**Cause.** Entries, counters and registers are written in three steps, and one call could overtake another between them.

**Fix.** Batches that give cells values take turns, from before their entries are decided until their last cell is set.

**Test.** `test_two_batches_that_set_a_row_and_a_cell…` in `tests/p4runtime/test_side_by_side.py`.

**Cost.** A deployment's batches that set counters or registers run one at a time. Inserts that only count from 0 do not wait.
