# Listing entries silenced the leader

**How it showed.** Eight reads of 250 rows with groups of 4,096 silenced it for 15 to 41 s.

**Cause.** Answers were made 250 rows at a time, whatever their size, and all eight took a step in every round of the
loop.

**Fix.** Reads, batches and writes are cut by the clock, and take turns, one slice to a round (`control/pacing.py`).

**Test.** `tests/control/test_hangs.py`, and `tests/p4runtime/test_costly_requests.py`.

**Cost.** None that was measured.

**Found by.** The independent review of what tenants use in 0.3.0.
