# A backup never ended amid many writes

**Seen.** With two commits for each record read, the copy started over for ever.

**Cause.** After a checkpoint the reader still asked for every deleted record, and so was always a whole log behind.

**Fix.** It lists the keys again at the first missing record, when the log is short.

**Test.** `tests/store/test_term.py`.

**Cost.** None.

**Found by.** A model that wrote none of the code, by reading.
