# A blocked change of the fabric held a rotation up

**Seen.** By a check of the operator's tools. A change that retired one spine was blocked by the other's failure. `tasuki cluster rotate` then gave up
after 180 s, and the old token went on working.

**Cause.** No machine got its turn while a change was moving copies. That is for switches' models, but it also held back the store members and
orchestrators that restart for their certificates.

**Fix.** A machine with such processes gets its turn for those alone. Its switches and racks wait as before.

**Test.** `test_a_blocked_change_holds_up_no_restart_of_the_control_plane` in `tests/rollout/test_fabric_changes.py`.

**Cost.** None.

**Since.** A check of this fix found the same behind a switch that could not be drained for its new model. Switches now go first only in an upgrade, and
the other machines' control processes take their turns meanwhile: `test_a_switch_that_cannot_be_drained_holds_up_no_restart_of_the_control_plane`. An upgrade that is
blocked still holds a rotation up, until it is given leave to drop or the failure is mended.
At first that turn was not stored, and a check saw two machines restart their orchestrators at once. It is now `has_borrowed_turn`.
