# A crash lost the counts that nobody had read

**Seen.** A documented limit of 0.5.0. A switch's crash loses what its counters have counted since they were last read or stored. A node's crash loses its packet and drop counts since its last report.
`losses` and `count_gaps` report it, and no count that was shown falls.

**Cause.** The packet loop counts in memory that is private to its process.

**Fix.** [Counts outlive their process](../../decisions/counts-outlive-their-process.md). The loss of a machine still takes them.

**Test.** `test_counters_that_nobody_has_read_outlast_their_process` in `tests/p4runtime/test_counters.py`.
