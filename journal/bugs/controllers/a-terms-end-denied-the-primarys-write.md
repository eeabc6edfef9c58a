# The end of a term denied the primary's write

**Seen.** In a change of the fabric, one write of the primary's in 499 got `PERMISSION_DENIED`, although its stream was open. The leader's term had
ended while that write was under way.

**Cause.** A term's streams end with it, so its arbiter has no primary. A write that the term had already let in was judged by that arbiter.

**Fix.** Before it denies a change, a leader makes sure that it still leads. Otherwise it answers `UNAVAILABLE`, and the relay repeats the call.

**Test.** `test_a_primary_whose_stream_has_ended_with_the_term_is_sent_on_and_not_denied` in `tests/control/test_submitting.py`. The run that
showed it has not been repeated.

**Cost.** One more read of the store for each denial.

**Found by.** The promise check.
