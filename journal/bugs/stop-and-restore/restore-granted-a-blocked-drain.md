# A restore granted a drain that a deployment's last copy had blocked

**Seen.** A check of the operator's tools drained one of the two switches that could hold a deployment, and the other was rightly blocked.
After a restore both were drained, and no packet passed again.

**Cause.** A restore forgets what each switch holds. The rehearsal of a drain counts only the loaded copies of a deployment that cannot
move, so it had none to lose. A restore also put every drained switch back in service, so the two could have changed places while the
operator worked on one.

**Fix.** A deployment that is yet to start again is rehearsed with its placed copies. A switch that is drained for a maintenance in the
backup stays drained.

**Test.** `tests/rollout/test_stops.py`: `test_a_restore_leaves_a_granted_drain…` and `test_a_drain_does_not_take_the_last_copy…`.

**Cost.** None.
