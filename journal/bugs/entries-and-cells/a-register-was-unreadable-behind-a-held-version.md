# Behind a held version, P4Runtime could not read a register

**Seen.** Found by a check of the clients and connectors. A pause held a version with other presets. A read ended after 40 s with "has no
owner at present".

**Cause.** Reads and writes took the register's id from the latest version, whose new register has no owner until it serves.

**Fix.** During a pause a read goes to the register that serves. A read of cells that only the held version has, and a write that it would
lose, are FAILED_PRECONDITION at once.

**Test.** `tests/p4runtime/test_pipelines_and_arrays.py`, `test_a_register_that_serves_is_read_behind_a_held_version_that_starts_it_afresh`.

**Cost.** Between VERIFY_AND_SAVE and COMMIT, a register that is new or resized cannot be written. Presets can fill it.
