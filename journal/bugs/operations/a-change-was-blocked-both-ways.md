# A change and its undo could both be blocked

**Found by.** The simulator, `--refits` 3444 in an early release.

**How it showed.** A deployment had moved onto a link that the change made faster, and another still needed what it retired.

**Cause.** Only the old and the new fabric could be asked for during a change.

**Fix.** Any fabric may replace a change that is blocked. That change ends where it stands, with every part of both fabrics. This is not possible once switches restart, since the stored fabric cannot say which have which model.

**Test.** `tests/rollout/test_deadlines.py`.

**Cost.** None.
