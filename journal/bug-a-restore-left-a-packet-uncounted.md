# Open: a restore amid failures left one packet uncounted

**Seen.** In seed 3500013 of the simulator's `--stops`, one packet is in no count of its deployment after a restore, beside three of `unknown_tag`.

**Cause.** Not traced. It is what is left after [the fix for silent racks](bug-a-silent-rack-hid-what-a-restore-lost.md).

**Fix.** None tried.

**Test.** `test_a_restore_amid_failures_leaves_no_packet_uncounted` in `tests/simulator/test_stops.py` is expected to fail.
