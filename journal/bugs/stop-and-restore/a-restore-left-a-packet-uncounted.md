# A restore amid failures left one packet uncounted

**Seen.** In seed 3500013 of the simulator's `--stops`, one packet was in no count of its deployment after a restore. The simulator found
it.

**Cause.** A rack was silent through the restore, let the packet into its old routes, and crashed before it had reported that. Its switch
knew, but a restore forgets the generations, and with them what each node had admitted.

**Fix.** Tallies keep that for the generations which a restore ends. If a rack dies with such a generation still open, what its switches got
beyond its last report counts as entered, and so as lost. A switch remembers its last 32 generations.

**Test.** `test_nor_does_one_that_crashes_before_it_is_heard_again` in `tests/rollout/test_stops.py`, and that seed in
`tests/simulator/test_stops.py`.

**Cost.** A stored tally has two more fields.
