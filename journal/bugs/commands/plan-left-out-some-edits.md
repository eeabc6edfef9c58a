# `plan` listed no change for some edits

**How it showed.** A selector's name or size, a value set's size, a row made const or another `cookie` gave an empty list of changes.

**Cause.** `client/changes.py` did not compare them.

**Fix.** It does. A renamed keyless table and `@defaultonly` were also reported as not listed. Neither was reproduced or changed.

**Test.** `tests/api/test_changes.py`, `test_an_action_profiles_name_and_size_are_changes` and the next two.

**Cost.** None.

**Found by.** A model that wrote none of the code.
