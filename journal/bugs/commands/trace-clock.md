# `trace` called a packet red that was green

**Seen.** A review saw it once, 2 s after a burst through a meter.

**Cause.** The trace's clock stood at 0, so a bucket that had been drained never refilled.

**Fix.** It runs at the monotonic time of the leader's machine, which is the clock of that machine's switches. A meter on
another machine then still looked full, or as it was at its last packet. So its owner is now asked for its clock, and the times in
its buckets are moved to the leader's. A program's own timestamps are those of the leader's machine.

**Test.** `tests/api/test_inspection.py`, `test_a_trace_has_the_switches_clock…`, and `tests/live/test_clocks_of_machines.py`.

**Cost.** One more call for each meter in use. A page of a register comes with `now_us`.

**Found by.** Following the reviews' leads, or mending their finds.
