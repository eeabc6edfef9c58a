# A dry run refused writes

**How it showed.** Beside a plan of a version that lacked a table, sound writes to that table got 409.

**Cause.** A dry run had writes checked against it, as an edit does.

**Fix.** It only looks at the entries.

**Test.** `tests/control/test_submitting.py`, `test_a_dry_run_refuses_no_write`.

**Cost.** None.

**Found by.** The independent review of writes in 0.3.0.
