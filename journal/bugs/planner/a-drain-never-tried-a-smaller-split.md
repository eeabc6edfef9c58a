# A drain never tried the split that would fit

**How it showed.** With all the long switches asked for, a drain stayed `blocked` for `copies`. An edit that only
removed an unused action made it `ready`.

**Cause.** The first attempt keeps the present split, and was recorded under the limits of the short switches, which
were then ruled out as tried.

**Fix.** A kept split that does not meet the limits is no attempt under them. The new split must still add no more bytes
than the old one.

**Test.** `tests/rollout/test_splitting_again.py`.

**Cost.** One more split before such a move or edit is given up.

The program that first showed this adds more bytes once it is split, so its drain is still blocked, and rightly so.

**Found by.** The independent review of writes in 0.3.0.
