# A restore brought back an old word that a machine is off

**Seen.** A machine was off during a backup, returned, and was only cut off at the restore. It was given up. And a machine that was off at the restore, but not in the backup, was waited for again.

**Cause.** The word covers one silence, but was restored with the other requests for maintenance.

**Fix.** It is taken only from the store that is replaced.

**Test.** `tests/rollout/test_restores_beside_a_cut.py`.

**Cost.** If the store was lost, the operator must say it again.

**Found by.** A model that wrote none of the code, by reading.
