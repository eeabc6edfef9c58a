# keep_entries changed which of two equal rows wins

**How it showed.** After two deletes, a modify, and an edit that dropped an unused action, a packet met the later of two
rules of one priority.

**Cause.** The base was filtered and numbered afresh, while the modified row kept its old number in the log.

**Fix.** A table's base is kept whole or not at all. If it no longer fits, the table's present rows are written to a
branch of the log, with their numbers.

**Test.** `tests/p4runtime/test_keeping.py`, `test_the_earlier_of_two_equal_rows_still_wins_after_an_edit`.

**Cost.** In that case the table's rows are looked up as written rows from then on, and not in the bank's index.

**Found by.** The independent review of writes in 0.3.0.
