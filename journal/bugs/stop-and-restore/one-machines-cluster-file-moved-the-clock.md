# An upgrade moved the programs' clock on one machine with a cluster file

**Found by** a tester that wrote none of the code.

**Seen.** A program saw 3.5 years pass over the upgrade from 0.5.0.

**Cause.** Only a cluster with no cluster file kept its boot as the clock's origin.

**Fix.** Both ways to start ask `clock_origin.of_a_folder`, which goes by the number of machines.

**Test.** The last one in `tests/cluster/test_timestamps.py`.

**Cost.** None.
