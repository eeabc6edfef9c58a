# A rejected batch made every later leader hold writes of cells for 35 s

**Seen.** Found by a check of the controllers' interfaces. After a batch of register writes that were all rejected, the first such write of
each new term took 35 s.

**Cause.** The batch was stored as begun, and as done only if some update was left.

**Fix.** It is stored as done. And a leader that has waited in vain for a batch's repeat takes the mark off, so one that was cancelled
stalls only once.

**Test.** `test_a_batch_whose_cells_are_all_rejected_is_stored_as_done` in `tests/p4runtime/test_side_by_side.py`, and
`test_only_one_leader_waits_for_a_batch_that_is_never_repeated` in `tests/control/test_submitting.py`.

**Cost.** None.
