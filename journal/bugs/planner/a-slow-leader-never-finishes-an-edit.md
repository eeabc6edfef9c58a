# A slow leader never finished an edit

**Seen.** The promise check ran `planted-wan` on three cores, with fourteen tenants who edit every few seconds, amid faults. Single
placements and splits took up to 15 and 29 s, and an edit may need many of each.

**Cause.** A request has 120 s, and all that was worked out for it was then thrown away.

**Fix.** The leader keeps it for 120 s more. A compilation is reused if all its inputs are the same, and one that has not ended keeps its
place in line. The search for a placement goes on with the switches that it had ruled out, unless a switch has come back or a deployment
gone, and with the placement that it was rehearsing. That passes the gate and the rehearsal again. A first version keeps the id that its
segments were named for. Nothing is kept across a change of leader, nor of a search for room.

**Test.** `test_an_edit_that_fits_gets_through_a_slow_leader…` in `tests/rollout/test_time.py`, and
`test_the_repeat_of_an_edit_that_ran_out_of_time…` in `tests/control/test_submitting.py`.

**Cost.** The builds of up to 32 such edits stay in memory, and one compilation for each may run although its client has gone.
