# Open: a frozen machine wakes, and its replaced owner runs a backlog on old cells

**Seen.** Found by a tester of the fix that lets only one holder run, in 4 of 16 freezes of 5 s. The old owner ran some 250 packets that its
rack had taken in meanwhile, and their writes were lost. `register_losses` rose.

**Cause.** By reading, the first relay towards the standby is on the same machine, so that session survives. The owner hears of the break
only from the relay, and the rack's packets can come first.

**Fix.** None tried. A node that finds that it has stood still could hold its owners' packets until a route to the standby has answered from
end to end.

**Test.** `test_no_write_is_lost_before_an_owner_notices_a_cut` in `tests/forwarding/test_standbys.py` is expected to fail, for the same
cause. The freeze has no test of its own.

**Cost.** None.
