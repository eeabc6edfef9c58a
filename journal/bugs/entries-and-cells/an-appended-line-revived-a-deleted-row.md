# An appended line of `entries` revived a deleted row

**How it showed.** A ternary table's first source row was deleted, and an edit appended another line. The deleted row forwarded again, with `discarded_rows: 0`.

**Cause.** Source rows' priorities count down to 1, so a new last line renumbers all the others. A row was known by its match and its priority, so the deletion named a row that no longer existed.

**Fix.** [A source row is known by its match](../../decisions/a-source-row-is-known-by-its-match.md). `plan` compares rows by the same rule.

**Test.** `tests/p4runtime/test_source_rows.py`, `test_a_deleted_line_stays_deleted_when_another_is_appended`, and the drawn edits, undos and pauses at the end of that file.

**Found by.** A model that wrote none of the code.
