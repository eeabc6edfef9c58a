# An undo changed which of two kept rows wins

**Seen.** Found by a model that wrote none of the code. A version with `keep_entries: true` had two rows of one priority, and its file only the second. After an undo to it, the second won.

**Cause.** An undo ranked the restored file's rows first. The version's own order was stored nowhere.

**Fix.** An edit that begins or ends an order other than the file's notes the order before it. An undo takes the earliest note among the edits that it undoes. Edits of 0.5.0 left no notes, so an undo across one can still rank such rows otherwise.

**Test.** `test_an_undo_ranks_kept_rows_as_their_version_did`, and the next one, in `tests/p4runtime/test_trimmed_rows.py`.

**Cost.** Such an edit stores the keys of that table's kept rows, if it has priorities.
