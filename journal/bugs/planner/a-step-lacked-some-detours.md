# A step of the schedule lacked some detours

**Seen.** A run of fresh seeds: `--interruptions` 34000006. A drain waited for good for a move whose switch could not be
drained.

**Cause.** If all who crossed a switch had backups on roomy links, and another might be cut off by it, the stored step had only the latter's
routes. The planner then still had to search for the others, which in that mode of the simulator it cannot. No real search is known to fail
on links so roomy.

**Fix.** A step that is stored has the detours of all who leave its switch.

**Test.** `test_a_step_has_the_detours_of_all…` in `tests/rollout/test_schedules.py`.

**Cost.** A few more searches in the rehearsal of a switch that divides the fabric.
