# An undo to a version with keep_entries was refused, or undid no entries

**How it showed.** Version 2 kept its entries and version 3 brought wrong ones. An undo to 2 went live with those of 3,
or got a proven 409 if 3 had a row in a new table.

**Cause.** The stored document's `keep_entries` was obeyed again, and the entries that the version had started from were
stored nowhere.

**Fix.** `Version.started_from` names the version's catalog and a snapshot of its log. An undo that does not keep the
present entries begins a lineage from those. A version that 0.3.0 acknowledged has none: an undo to it keeps the present
entries if they fit, and otherwise takes its file's.

**Test.** `tests/p4runtime/test_keeping.py`, `test_an_undo_goes_back_to_the_entries_that_a_version_had_kept`.

**Cost.** Each version that keeps entries stores the written ones as a blob, shared between versions with no write in
between. See the changelog for the time that takes.

**Found by.** The independent review of the promises in 0.3.0.
