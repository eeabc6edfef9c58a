# A row that a restore brought back had its later count

**Found by** a model that wrote none of the code. The row had counted 13 packets, and the manual promised the backup's 10.

**Cause.** The manual was wrong, and it happens every time. Counts go on through a restore, and the backup adds only the cells that have been forgotten. A deleted row's cell is forgotten only once a counter has 4,096 such cells.

**Fix.** The manual says so. To set the count back to 10 would hide three packets that the row did count, and lower a count that had been shown.

Checked by a model that did not write it: the manual's sentence could not hold together with its promise that no shown count falls, so this is a correction and no weaker promise.

**Test.** `test_a_row_that_a_restore_brings_back_has_all_that_it_had_counted` in `tests/p4runtime/test_counters.py`.
