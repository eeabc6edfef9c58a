# `VERIFY_AND_COMMIT` wiped what its own version had counted

**Seen.** A check of the fixes for counters gave up such a call, sent 50 packets once the version was live, and read 0. Even with a caller,
the version's first packets were not counted.

**Cause.** Both versions counted in the same cells, and the leader set those to 0 some time after the flip. To look for that moment more
often, every 20 ms, only narrowed it. A silent copy or a change of leader put it off.

**Fix.** Such a version begins a counter *epoch*, which later versions inherit as they do registers. A switch has a set of counters for each
epoch that it runs, and reports them under names that include it (`forwarding/epochs.py`). Nothing is cleared: a read picks one epoch, and
earlier ones are dropped once a later one serves. The segments keep their ids, so nothing is reprogrammed.

**Test.** `test_a_commit_does_not_clear_what_its_own_version_has_counted` and the one after it, in
`tests/p4runtime/test_pipelines_and_arrays.py`.

**Cost.** During such a flip a switch holds both sets, and is charged for one. Builds, bindings and deployments have a `counter_epoch`.

**A review of this fix** found that a restore brought an epoch round again, with its old counts, since epochs were numbered by version. They now take the store's serial.
