# A register that was only declared could not be read over HTTP

**Seen.** `tasuki registers` said that there was no such register, although its cells were kept.

**Cause.** Only P4Runtime read stored cells. HTTP listed the registers of the segments.

**Fix.** HTTP reads them in the same way, and lists a declared register if it may have cells.

**Test.** `test_a_register_that_is_only_declared_is_read_with_the_cells_that_it_keeps` in `tests/p4runtime/test_pipelines_and_arrays.py`.

**Cost.** None.

**Found by.** A model that wrote none of the code.
