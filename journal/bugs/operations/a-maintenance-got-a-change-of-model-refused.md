# A maintenance got a change of model refused

**Seen.** Found by the promise check, with seed 198929. A change that gave `pod1-leaf2` another model got 409, `no_path`, while its twin was
drained for four seconds.

**Cause.** The [trial of restarts](a-change-of-model-never-ended.md) took the switches under maintenance to be away for good.

**Fix.** A restart that is impossible now is tried again as if every maintenance had ended. If it is possible then, the change is accepted,
and waits as it does for a maintenance that begins later.

**Test.** `test_a_change_of_model_waits_for_the_maintenance_of_its_twin…` in `tests/rollout/test_fabric_changes.py`.

**Cost.** Such a trial is made twice.
