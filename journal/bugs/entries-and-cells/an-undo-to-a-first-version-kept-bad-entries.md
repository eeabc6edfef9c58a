# An undo to a first version with `keep_entries` kept the bad version's entries

**Seen.** Found by a check of the clients and connectors. Version 1 had `keep_entries`, and version 2 brought a bad row. After the undo
packets still met that row.

**Cause.** A first version records no entries that it kept, and was taken for one of an older Tasuki, whose entries are not known.

**Fix.** A first version always started from its own file.

**Test.** `test_an_undo_to_a_first_version…` in `tests/control/test_submitting.py`.

**Cost.** None.
