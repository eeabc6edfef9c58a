# A paused edit got a larger model refused

**Seen.** While a paused version waited to take its predecessor's room, a change from 1 stage to 3 was refused as "too small for all that it
holds".

**Cause.** Both versions were added up, although the one evicts the other. That sum overfilled even the present model. The wait for rollouts
before the restarts had the same sum.

**Fix.** A held deployment counts with the most that it has loaded at any one time. And a switch none of whose limits falls is never too
small.

**Test.** `test_a_paused_version_that_takes_the_room_of_the_last_gets_no_model_refused` in `tests/rollout/test_fabric_changes.py`.

**Cost.** None.

**Found by.** A check of the operator's tools.
