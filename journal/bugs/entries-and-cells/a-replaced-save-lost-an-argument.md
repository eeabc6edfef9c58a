# An edit that replaced a saved config lost a written argument

**Seen.** Found by a model that wrote none of the code. A row was written with a parameter that the saved config added. After the edit it had the value of `added_params`.

**Cause.** The edit started from the serving version's copy of the row, which has no such parameter.

**Fix.** The merge converts such a row from what was written to the saved config. A second save sets those writes aside, so they are found there too.

**Test.** `test_a_row_keeps_an_argument_that_only_the_saved_config_had` in `tests/p4runtime/test_unserved_versions.py`.

**Cost.** An edit that lacks the parameter is refused, as after any other version that had it.
