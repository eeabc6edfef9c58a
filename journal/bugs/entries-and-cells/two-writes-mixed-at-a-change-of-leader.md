# Two Writes still left a mixed state if the leader died

**Seen.** Found by a check of the fixes for the clients. In 4 of 10 rounds, packets met the row of one call and the cell of another.

**Cause.** The [turn](two-writes-left-a-mixed-state.md) was only in memory. At the next leader another batch could run between a first
one's entries and its cells.

**Fix.** A receipt says whether its cells are still to be set. A new leader has other batches that set cells wait for that one's repeat, for
as long as a relay tries.

**Test.** `test_a_batch_that_a_leader_left_half_done…` in `tests/p4runtime/test_side_by_side.py`.

**Cost.** If that repeat never comes, such batches wait until the term is 35 s old, and do so in later terms while its receipt is kept.
