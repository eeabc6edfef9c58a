# Two banks and a write passed a table's size

**How it showed.** A write between an edit's acknowledgement and its rollout left 12 distinct rows in a table of 8.

**Cause.** Written rows were counted once, before the edit was compiled, and a write was checked against each version
alone.

**Fix.** The leader counts the distinct rows of each table that two lineages hold in one segment (`TwoBanks`), and
refuses a write that would pass its size. That begins when the edit has been compiled. If writes have taken the room by
then, it is compiled again with new segments.

**Test.** `tests/p4runtime/test_truthfulness.py`, `test_a_write_is_refused_where_two_banks_leave_it_no_room`, and
`tests/control/test_submitting.py`, `test_new_entries_get_new_segments_if_a_racing_write_takes_their_room`.

**Cost.** An insert may get `table_full` during such a rollout or pause, although each version alone has room.

**Found by.** The independent review of writes in 0.3.0.
