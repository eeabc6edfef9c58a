# An edit that resized a meter refilled its buckets

**Seen.** A check of the clients emptied three rows' buckets, and doubled their table's size with `keep_entries`. Each gave its burst
again.

**Cause.** Buckets are a register with a cell for each row that the table may have, or each cell of an indirect meter. A register of another
size was a new one.

**Fix.** Buckets keep their id whatever their size, so they are handed over like any register. Each holder maps addresses for 1,048,576 cells,
of which a version uses the first. A table that shrinks gives its rows other cells. Each cell says whose it is, so the owner moves the
buckets to the cells that the version's rates name, before its first packet. To send the moves with the routes lost, since a write can
change them until the flip.

**Test.** `test_a_table_with_rates_keeps_its_buckets_when_it_grows` and the two after it in `tests/p4runtime/test_externs.py`.

**Cost.** 25 MB of addresses, and no memory, for each meter on each holder. A search of 2 MB of marks every 50 ms while it is in use. At each
flip the owner looks once at every row of a direct meter that has rates.
