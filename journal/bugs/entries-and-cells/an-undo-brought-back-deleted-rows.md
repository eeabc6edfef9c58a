# An undo brought back rows that its version never had

**How it showed.** In the promise check, a version had kept a table's written rows, and a later one dropped the table. An undo that
kept the present entries filled that table with the rows of the first version's file, which had long been deleted.

**Cause.** A table that is new to the present entries was always filled from the document.

**Fix.** An undo fills it with what the restored version started from (`fill_what_is_new`).

**Test.** `tests/p4runtime/test_keeping.py`, `test_an_undo_fills_a_table_that_comes_back_as_its_version_had_it`.

**Cost.** Such an undo replays the restored version's log in the leader, and takes a branch if the table has rows.

**Found by.** Following the reviews' leads, or mending their finds.
