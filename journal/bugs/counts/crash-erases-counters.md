# A restart erased a switch's counters, with no remark

**Seen.** A counter read 1,000. Its switch restarted 10 s later, and it read 0, with no switch listed as unreachable.

**Cause.** Only the counters of segments that no route could run were ever reported, and so stored.

**Fix.** The leader reads the copies that are counting every 5 s, if their deployment has had packets, and stores them. A pipeline that goes
while it is counting is booked in `losses`, with an event. They are not in the switches' reports, because those are stored whole every 2 s.

**Test.** `test_what_a_running_copy_has_counted_outlasts_its_crash_and_the_crash_is_reported`, in `tests/p4runtime/test_counters.py`.

**Cost.** The leader reads up to 20,000 cells a second, and commits once for each deployment with counters.

**Found by.** The independent review of forwarding in 0.3.0.
