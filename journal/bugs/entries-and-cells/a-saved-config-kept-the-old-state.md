# `VERIFY_AND_SAVE` and `COMMIT` kept registers and counters

**Seen.** A check of the clients pushed a pipeline that way. It had no entries, but all its old cells and counts. In P4Runtime only
`RECONCILE_AND_COMMIT` keeps those.

**Cause.** Only `VERIFY_AND_COMMIT` asked for new registers and counters.

**Fix.** A saved config does too.

**Test.** `test_a_saved_config_starts_with_no_counts_and_new_registers_once_it_is_committed` in
`tests/p4runtime/test_pipelines_and_arrays.py`.

**Cost.** A write to a register between the two calls is `FAILED_PRECONDITION`, as for any that begins afresh behind a pause.
