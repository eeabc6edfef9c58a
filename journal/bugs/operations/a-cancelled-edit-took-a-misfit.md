# An edit whose caller gave up took rows that it could not hold

**How it showed.** After a RECONCILE_AND_COMMIT's deadline had passed, a row with an action that it removed was
accepted. The version went live without the row, and reading the entries failed.

**Cause.** The check of writes against the coming version ended with the call, while the edit went on.

**Fix.** The edit runs in a task of its own, which ends the check when the reconciler has answered.

**Test.** `tests/control/test_submitting.py`, `test_a_write_must_fit_an_edit_whose_caller_has_given_up`.

**Cost.** None.

**Found by.** The independent review of writes in 0.3.0.
