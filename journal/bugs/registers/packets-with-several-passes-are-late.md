# Open: packets with several passes are late after a failure

**Found by** the simulator: `--registers` 9100044, 31000059, 31000619 and 41000819.

**Seen.** Packets had not arrived after the 1.5 s that the check allows. Each program has two or three registers, and several passes. With no further tick, all arrived within 5, 25, 79 and 44 more turns of the links. A second has 30 turns.

**Cause.** Only partly traced.

- On the same routes with no other traffic, a packet takes 9 to 19 turns for one pass, and 19 to 31 for two. That explains 9100044, whose late packets make three passes.
- In 31000619 the old routes' losses were counted only 3.7 s after the repair's flip. New packets probably waited at the registers until those routes had closed.
- The other two are not explained. No link had over five messages queued at the check.

**Fix.** None has been tried, and the check is unchanged.

**Test.** `tests/simulator/test_histories.py` replays the four seeds, and is expected to fail. No case has been built by hand.
