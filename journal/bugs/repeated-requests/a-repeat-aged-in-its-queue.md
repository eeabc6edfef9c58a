# A repeat aged in its queue

**How it showed.** Only by reading: a repeated write that had waited 30 s for its tenant's turn was answered "no longer known".

**Cause.** Its age included the wait, although its receipt is held from its arrival.

**Fix.** Only its age at arrival counts. A write that was already over 27 s old when its leader died may still get that answer, since the next leader cannot tell whether it had waited or had been made.

**Test.** `tests/writes/test_clock.py`, `test_a_repeat_does_not_grow_too_old_while_it_waits_for_its_turn`.

**Found by.** A model that wrote none of the code.
