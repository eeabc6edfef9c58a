# A register that was only declared was read as 0

**Seen.** A check of the fixes for unused registers wrote 77, edited the program so that it only declared the register, and read 0 with
status OK. After an edit back, packets met 77.

**Cause.** A read looked only among the segments' registers, and took any other for empty. That was true before such registers kept their
cells.

**Fix.** The read is answered from the stored cells, once their last holder's have been stored, or else from the presets.

**Test.** `test_a_register_that_is_only_declared_is_read_with_the_cells_that_it_keeps` in `tests/p4runtime/test_pipelines_and_arrays.py`.

**Cost.** None.
