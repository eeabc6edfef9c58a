# Open: one tenant's idle counters slow everyone's edits

**Seen.** A tester of the data plane drained and returned the switches of a deployment whose counters had one to three million cells in use.
From then on another tenant's edits took 1 to 10 s, and not 0.2 s.

**Cause.** A switch repeats the counts of its retired segments in every report, until it is reprogrammed. The leader decodes them each time,
and stores them again with the switch's packet counts.

**Fix.** None yet. A switch must not leave them out before it knows that they are stored, since a report or a leader may be lost. That takes
a word for it in the switch's config, and a place for them in the store that changes only with them.

**Test.** `test_idle_counters_are_not_repeated…` in `tests/control/domain/test_honest_switch.py` is expected to fail.

**Cost.** None.
