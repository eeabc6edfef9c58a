# A repeat of what had been applied got 422

**How it showed.** The same PUT got 422 once a controller had set a value set. The same write got 422 once an edit had
removed its action.

**Cause.** An edit was known by its document after settings were merged into it, and a write was checked against the
program before its receipt was sought.

**Fix.** Both are known by the digest of what was sent, and the receipt is sought first.

**Test.** `tests/control/test_submitting.py`, `test_a_repeated_edit_is_known_by_what_was_sent` and
`test_a_repeated_write_is_known_though_it_no_longer_fits`.

**Cost.** A repeat must have the same bytes. Before, the same rows in other spelling passed too.

**Found by.** The independent review of writes in 0.3.0.
