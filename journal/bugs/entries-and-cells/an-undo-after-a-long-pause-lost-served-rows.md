# An undo after a long pause lost rows that still served

**Seen.** Found by a model that wrote none of the code. Under a pause, an edit removed a written table, and ten more followed. The undo went back to the version that served, without its rows. A held version that lacked a digest also turned that off for good.

**Cause.** Edits took stranded writes from the version that serves, but an undo took them from the record of the edit that stranded them, which had been forgotten. And only tables, profiles and meters counted as stranded.

**Fix.** Every edit but one that replaces all entries asks the version that serves, for every space.

**Test.** `tests/p4runtime/test_trimmed_rows.py`.
