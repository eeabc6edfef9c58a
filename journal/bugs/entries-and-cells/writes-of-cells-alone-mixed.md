# Two writes of cells alone mixed at a change of leader

**Seen.** A check of the fix for overlapping writes had three Writes each set two registers, and killed the leader. All got OK, and packets
met one Write's cell beside another's.

**Cause.** A batch keeps its turn at the next leader by the receipt of its entries. One that changed no entry had none.

**Fix.** A batch that sets cells in more than one step stores such a receipt before its first.

**Test.** `test_a_batch_of_cells_alone_is_stored_as_begun_before_its_first_cell` in `tests/p4runtime/test_side_by_side.py`.

**Cost.** One more commit for a keyed Write that changes no entry, and sets several cells of registers, or a register and a counter.
