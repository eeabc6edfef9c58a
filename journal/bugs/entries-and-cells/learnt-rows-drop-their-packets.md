# A table that learnt and forgot rows ended up dropping every new row's packets

**Seen.** After 4,194,304 inserts into a table with a direct counter or time-outs, packets that hit a new row were dropped as `program`. Store, leader and switch had grown all the while.

**Cause.** Three mistakes. Large inserts counted as compact for good, and the deletes that ended them were too small ever to make compacting seem worth it. A counter had room for 2^22 written rows, while its slots had no bound. And the engine reported its own faults as the program's drop.

**Fix.** The log counts as garbage the changes that later ones may have superseded, the largest first. A counter's buffer doubles before a packet can hit a row beyond it. A packet that the engine cannot run is counted as `engine_fault`, and one function names the reason for loops, samples and traces.

The other fixed bounds were read, and hold: a packet's 32-bit revision wraps round, a row's order has 40 bits for the revision and 24 for its place in one write, and a full room for selectors' calls fails the feed and answers no write.

**Test.** `test_the_log_stays_level_while_rows_come_and_go_in_separate_writes` in `tests/writes/test_log.py`, `test_a_row_counts_and_runs_however_many_slots_other_rows_have_taken` in `tests/emulator/engine/test_replica.py`, and `test_a_fault_of_the_engine_is_not_counted_as_the_programs_drop` in `test_memory_safety.py` beside it.

**Cost.** Such churn now takes a worker's time to compact. A switch's packets stand still while a counter's buffer is copied, 16 bytes a row, each time that it doubles.

**Found by.** A model that wrote none of the code.
