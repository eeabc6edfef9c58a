# A clock that was set back stopped writes

**Seen.** A write got 503 at once.

**Cause.** Waiters were dated by the leader's steady clock, and compared with the time of day.

**Fix.** `Writer.advance` never takes a time before its situation's.

**Test.** `tests/writes/test_clock.py`.

**Cost.** None.

**Found by.** A model that wrote none of the code, by reading.
