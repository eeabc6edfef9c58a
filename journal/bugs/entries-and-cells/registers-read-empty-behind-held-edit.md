# `registers` and `trace` read a register as empty behind a held edit

**Seen.** Version 1 served with a cell at 5, and a held version lacked the register. It was shown with no cells, and `trace` said that a
delivered packet was dropped.

**Cause.** The name was looked up in the latest version, and "not found" became zeros.

**Fix.** Both read the registers of the release that serves.

**Test.** `test_the_registers_that_serve_are_read_behind_a_held_edit`, in `tests/cluster/test_large_registers.py`.

**Cost.** None.

**Found by.** The independent review of what tenants use in 0.3.0.
