# Reading or setting many counters silenced the leader

**How it showed.** One Write to 5,000 counters of one cell each silenced the leader for 34 s. Eight `GET /counters` of a
million cells silenced it for 21 s.

**Found by.** A review of the fixes for secrets, tokens and costly requests.

**Cause.** `set_counters` went through all arrays once for each array. Reads summed and encoded all cells in one step.

**Fix.** `set_counters` makes one pass. Cells are summed, compared and encoded in paced steps, and the answer is streamed.
A switch answers one query for counters in each round of its loop.

**Test.** `tests/control/test_many_counters.py`.

**Cost.** `GET /counters` has no `Content-Length`.
