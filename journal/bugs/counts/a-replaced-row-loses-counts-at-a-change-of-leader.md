# A replaced row, or one inserted with a count, loses counts at a change of leader (open)

**Seen.** Found by a model that wrote none of the code. One batch deleted and inserted a row, and the leader was killed once the row was live. The Write was OK. The row counted 813 of its
8,419 packets, and `losses` was 0. An INSERT with `counter_data` does the same. With no fault, a replaced row counted 7 to 46 packets too many, which by reading are the old row's.

**Cause.** Only a row that is absent and has no given count is cleared before it is written. Any other row's count is set in a second commit, against counts that only the leader's memory has.
The repeat reads the counts afresh, and so discards what the row has counted meanwhile.

**Fix.** None was tried, for lack of time. The counts that were read must become durable with the rows. Setting a given count before the row is written would leave that count behind if the insert then failed.

**Test.** `test_a_row_that_is_inserted_with_a_count_keeps_its_packets_though_the_leader_dies` in `tests/p4runtime/test_interrupted_writes.py`, expected to fail.
