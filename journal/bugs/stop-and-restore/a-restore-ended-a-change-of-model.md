# A restore ended a change of model early

**Seen.** A restore in the step `restarting` made the change `done`, with every switch on its old model. Pipelines were then sent that did
not fit.

**Cause.** The restore forgot the machines' reports, so none was behind and none had an outdated switch.

**Fix.** It keeps those of the store that it replaces, as it keeps the fabric.

**Test.** `test_a_change_of_model_still_waits_for_its_machines_after_a_restore` in `tests/cluster/test_backups.py`.

**Cost.** None.

**Found by.** A check of the operator's tools.
