# A crash loses the counts that nobody has read (open)

**Seen.** A documented limit of 0.5.0. A switch's crash loses what its counters have counted since they were last read or stored. A node's crash loses its packet and drop counts since its last report.
`losses` and `count_gaps` report it, and no count that was shown falls.

**Cause.** The packet loop counts in memory that is private to its process.

**Fix.** None was tried, for lack of time. [The decision](../../decisions/what-outlives-a-node.md) says what one needs, and why none covers the loss of a machine.

**Test.** `test_counts_that_nobody_has_read_outlast_their_process` in `tests/p4runtime/test_counters.py`, expected to fail.
