# An abandoned `VERIFY_AND_COMMIT` cleared counters up to 2 s late

**Seen.** Found by a tester of the fixes for counters. The caller gave up, the version went live, and 50 packets that were sent afterwards
were not counted.

**Cause.** With no caller, the clearing was left to a look every 2 s.

**Fix.** It is looked for every 20 ms. That only narrows the known issue: what is counted before the clearing still goes with it, and a
silent copy or a change of leader puts it off.

**Test.** `tests/control/test_forgetting.py`.

**Cost.** The leader wakes 50 times a second.

The tester's script still shows it in one round of three, where it did in all.
