# Held versions made rows and arguments count as written

**Seen.** Found by a model that wrote none of the code. Behind a pause came a new file, an edit with `keep_entries`, and one without the table. A later undo put the held file's row live, and removed the restored file's.
A held version added a parameter, and the serving file was then refused. A held file changed a written row, and the next edit could remove its table without `accept_loss`.

A model of one switch that never hears of held versions, and reading, then showed more. A held `keep_entries: false` took the writes with it, unless a held version also removed a table. A corrected `added_params` had no effect.
A written row lost its rank if a held file had it too. An undo lost arguments if a held version had once set the row aside. A held file took a controller's value set with it. A held `keep_entries: true` that was undone and restored lost the rows that it had kept.

**Cause.** The writes are the difference between the latest version's rows and its file. Parts of that difference came from versions that never served, and not from any writer.

**Fix.** An unserved version records which parts are its own. One that keeps the entries names the files that its rows came from (`Version.kept_files`), and those stand in for its own file while a pause holds it.
One with `added_params` notes the rows that it filled in (`entries/filling.py`). Every default edit behind a pause also merges, and guards, the writes that serve.

| option | why not |
|---|---|
| Drop each difference that the serving version does not share. | The result is neither what the held versions would give, nor what their absence would. |
| Take filled arguments from the serving version's row. | An argument that was written during the pause with the added value would change with the next `added_params`. |
| Let a held `keep_entries: false` stand, as it did. | A version that never served then loses confirmed writes. |
| Do the same with no pause. | Two quick edits would give other rows if the first had flipped in between. |

Two traces are left. A write that gives a filled row the very same arguments is not told from no write ([since mended](../../decisions/recording-what-a-difference-cannot-show.md)). An edit that gives no value for an added parameter takes the held one, and is not refused.

**Test.** `tests/p4runtime/held_versions.py`, `test_keeping.py` and `test_unserved_versions.py`.

**Cost.** An edit that adds a parameter stores 10 bytes for each row that it fills in. An edit that overtakes it begins again if it flips meanwhile.
