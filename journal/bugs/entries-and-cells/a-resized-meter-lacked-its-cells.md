# A meter that grew lacked its new cells

**How it showed.** After a meter went from 4 to 8 cells with `keep_entries`, a read found 4, a write to cell 6 was
NOT_FOUND, and the file's rates for it were ignored.

**Cause.** Each cell has a row in a hidden table, and only new tables were filled.

**Fix.** A resized meter's table is filled from the file, and the cells that remain are written over that. A meter may
shrink unless a cell that goes has rates.

**Test.** `tests/p4runtime/test_keeping.py`, `test_a_meter_keeps_its_cells_rates_as_it_grows_and_shrinks`.

**Cost.** None.

**Found by.** The independent review of writes in 0.3.0.
