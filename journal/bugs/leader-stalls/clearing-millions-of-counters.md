# Clearing millions of counters held the leader for seconds

**Seen.** A review of the fixes for secrets, tokens and costly requests cleared 524,288 cells which had counted, in one Write. That silenced
the leader for 0.6 s, so some three million would have had it replaced.

**Cause.** One decision worked out every cell's correction, at about 0.9 s for a million.

**Fix.** A change of more than 2,000 cells is worked out in a thread, from the state as it was. The leader's step only checks that the
deployment's stored counts are still those, and takes the result over. It is still one commit, so a repeat clears nothing twice. That commit
encodes the deployment's counts, at about 0.07 s for a million cells, as each of their checkpoints does. `VERIFY_AND_COMMIT` [no longer
clears anything](../entries-and-cells/a-commit-wiped-its-own-counts.md).

**Test.** `test_no_step_of_the_leader_goes_through_the_cells_that_are_cleared` in `tests/control/test_many_counters.py`. It replaces a test
that was expected to fail, and asked for several commits.

**Cost.** Reads of that deployment's counters wait meanwhile.
