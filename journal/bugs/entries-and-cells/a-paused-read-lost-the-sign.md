# A read during a pause lost a register's sign

**Seen.** Found by a model that wrote none of the code. While a pause held back a widening, -5 read as 65,531.

**Cause.** The serving version's bits were encoded at the held version's width.

**Fix.** Reads cast to the latest version's register. A register that is only declared is now read from the serving version too.

**Test.** `test_a_pause_shows_the_cells_that_serve_with_their_sign` in `tests/p4runtime/test_inheritance.py`.

**Cost.** None.
