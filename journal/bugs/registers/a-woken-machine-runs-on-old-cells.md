# A frozen machine woke, and its replaced owner ran a backlog on old cells

**Seen.** Found by a check of the fix that lets only one holder run, in 5 of 20 freezes of 5 s. The old owner delivered some 250 packets
that its rack had taken in meanwhile, and their writes were lost. `register_losses` rose.

**Cause.** The first relay towards the standby was on the same machine, so that session survived. The owner heard of the break only from the
relay, and the rack's packets could come first.

**Fix.** Such packets [get no receipt](an-owner-ran-on-before-it-noticed-a-cut.md), and never leave.

**Test.** `test_no_write_is_lost_before_an_owner_notices_a_cut` in `tests/forwarding/test_standbys.py`.

**Cost.** At first the backlog was [run and dropped](a-woken-owner-dropped-its-backlog.md).
