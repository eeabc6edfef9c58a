# A backup might never end amid many writes

**Seen.** With two commits for each record read, the copy started over again and again, and ended only by chance. A backup that never ended was not seen. One that
reads many times slower than the leader commits can still start over.

**Cause.** After a checkpoint the reader still asked for every deleted record, and so was always a whole log behind.

**Fix.** It lists the keys again at the first missing record, when the log is short.

**Test.** `tests/store/test_term.py`.

**Cost.** None.

**Found by.** A model that wrote none of the code, by reading.
