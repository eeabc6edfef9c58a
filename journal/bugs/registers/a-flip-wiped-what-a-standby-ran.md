# A flip that kept a silent owner wiped what its standby had run

**Seen.** A check of the receipts paused an owner just before an edit's commit. Twenty packets of the old routes went to the standby and
were delivered. The owner woke, and gave out the same counts again: 4 times of 6 with the leader paused, and 1 of 11 with it awake.

**Cause.** A standby's claim and stamps held for one generation. The next had the same owner and no hand-over, so that owner's cells
replaced the standby's.

**Fix.** A standby that has taken over claims the next generation too, unless that has a hand-over from it, and stamps with that one's
epoch. The owner gets no receipt, and is deposed. If the new owner's cells came first, the standby runs no more packets of the old routes.

**Test.** `test_a_flip_that_keeps_a_silent_owner_keeps_what_its_standby_ran_in_the_old_routes` in `tests/forwarding/test_standbys.py`.

**Cost.** None.
