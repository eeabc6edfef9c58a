# A long read of a register saw half of a write

**Found by** a model that wrote none of the code, on a real cluster with no fault.

**Seen.** Each Write gave the first and the last of 131,072 cells one new value. A wildcard Read returned different values for the two in ten reads of ten. With 8,192 cells it never did.

**Cause.** A Read copies its registers and unlocks them before it sends its first response, since its controller may write before it takes the answer. The generator that was already walking
the register had looked for a copy only when it began, so it fetched its later pages from the switch, with no lock.

**Fix.** It looks for the copy before each page. Counters were sound, since each cell is looked up in the copy.

**Test.** `tests/p4runtime/test_pipelines_and_arrays.py`, `test_a_read_of_many_pages_sees_none_of_a_write_that_comes_while_it_is_sent`.

**Cost.** None: the later pages are no longer fetched twice.
