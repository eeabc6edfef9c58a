# Open: an edit that resizes a meter refills its buckets

**Seen.** A tester of the clients emptied three rows' buckets, and doubled their table's size with `keep_entries`. Each gave its burst
again.

**Cause.** Buckets are a register with a cell for each row that the table may have, or each cell of an indirect meter. A register of another
size is a new one.

**Fix.** None yet, and none was tried. It needs a hand-over between two registers, and owners, keepers and stamps all go by one register's
id. Each bucket gains one burst for each such edit.

**Test.** `test_a_table_with_rates_keeps_its_buckets_when_it_grows` in `tests/p4runtime/test_externs.py`, which is expected to fail.

**Cost.** None.
