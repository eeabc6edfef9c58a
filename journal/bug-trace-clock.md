# `trace` called a packet red that was green

**Seen.** A review saw it once, 2 s after a burst through a meter.

**Cause.** The trace's clock stood at 0, so a bucket that had been drained never refilled.

**Fix.** It runs at the monotonic time of the leader's machine, which is the clock of that machine's switches. For a meter on
another machine it is still another clock: the bucket then looks either full, or as it was at its last packet.

**Test.** `tests/api/test_inspection.py`, `test_a_trace_has_the_switches_clock…`.

**Cost.** Nothing.

**Found by.** A developer, from the reviews' leads or while mending their finds.
