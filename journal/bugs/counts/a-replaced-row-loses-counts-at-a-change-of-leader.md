# A replaced row, or one inserted with a count, loses counts at a change of leader

**Seen.** Found by a model that wrote none of the code. One batch deleted and inserted a row, and the leader was killed once the row was live. The Write was OK. The row counted 813 of its
8,419 packets, and `losses` was 0. An INSERT with `counter_data` does the same. With no fault, a replaced row counted 7 to 46 packets too many, which by reading are the old row's.

**Cause.** Only a row that is absent and has no given count is cleared before it is written. Any other row's count is set in a second commit, against counts that only the leader's memory has.
The repeat reads the counts afresh, and so discards what the row has counted meanwhile.

**Fix.** The receipt that is committed with the rows holds a baseline: what their cells held before. The repeat adds what they have counted since to the count that it sets.
A cell that another write has set meanwhile is set afresh. Setting a given count before the row is written would have left that count behind if the insert then failed.

**Test.** `test_a_row_whose_count_is_set_with_it_keeps_its_packets_though_the_leader_dies` in `tests/p4runtime/test_interrupted_writes.py`, for a row that is inserted with a count,
replaced, or modified with a count. Each lost its packet without the fix. `tests/control/test_baselines.py` has what may happen before the repeat.

**Cost.** Some 16 to 40 bytes for each such row, in the batch's receipt.

The packets that were counted too many have [a file of their own](a-replaced-row-counted-the-old-rows-packets.md).
