# A pause and a crash undid shown writes

**Found by.** A model that wrote none of the code.

**How it showed.** A standby was paused, and its owner killed 1.3 s later. About 1,300 counts were given twice, in 4 trials of 4.

**Cause.** An owner with the arbiter's vote opened its gate, and had the only copy.

**Fix.** [The arbiter follows in the lost holder's place](../../decisions/two-members-have-each-shown-write.md). None of four trials then repeated a count.

**Test.** `tests/rollout/test_two_copies.py`, `test_a_holder_that_has_lost_the_other_shows_only_what_the_arbiter_has`, and the mutant `goes_on_alone_after_a_vote`.

**Cost.** The decision lists it.
