# A standby that had been away stood in with old cells

**Seen.** Found during work on the fix for a dead relay. A standby is paused, its owner goes on and is then paused too, and the standby
wakes. It stood in, or a leader made it the owner, and all that the owner had written alone was lost with no crash.

**Cause.** Neither the standby nor the leader could tell that it had missed anything.

**Fix.** An owner that has lost both routes to its standby floods its stamp, and again after its next write. Every node repeats that before
it rebinds, and reports it. A standby that lacks the stamp runs nothing, and a leader waits for the owner as it does for one that has no
standby.

**Test.** `test_a_standby_that_has_missed_writes_waits_for_its_owner` in `tests/forwarding/test_standbys.py`, and
`test_a_leader_does_not_replace_a_silent_owner_by_a_standby_that_has_missed_its_writes` in `tests/rollout/test_keepers.py`.

**Cost.** After those two failures the flows have no path until the owner answers, is known to be dead, or is given up with `drain
--allow-drops`.
