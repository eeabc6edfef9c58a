# A replaced owner ran on for a rack that had not flipped

**Seen.** The promise check found it just after receipts came in. A cut had healed, and a late leader made the standby the owner. For 1.5 s
the old one still delivered packets, whose writes were lost.

**Cause.** By reading the record and the code: a rack that the leader takes for silent keeps its old routes, so a superseded generation can
have packets for seconds. A standby follows a repaired route only until that is superseded. The owner then expected no receipts, and took
itself to be alone.

**Fix.** In a superseded generation, an owner with no unbroken route goes on only if later routes make it the owner or have it hand its
cells over. A standby runs only if later routes name its cells. Otherwise each buffers its packets unrun.

**Test.** `test_a_holder_that_later_routes_leave_out_runs_no_more_for_a_rack_that_has_not_flipped` in `tests/forwarding/test_standbys.py`.

**Cost.** Those packets wait until a leader resumes them, or drops and counts them.
