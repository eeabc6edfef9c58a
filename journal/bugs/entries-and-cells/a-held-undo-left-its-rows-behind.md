# A held undo left its rows behind

**Seen.** Found by a model that wrote none of the code. Behind a pause an undo brought rows back, and the next edit kept them, although the undo never served. Once the model of one switch had held undos, it showed the siblings below.

**Cause.** The writes are the latest version's differences from its file, and nothing recorded which of those an undo had made.

**Fix.** An undo notes a fingerprint of each row that it revives (`entries/reviving.py`). Behind a pause, the next version withdraws those that nobody has written since. A withdrawal cancels the return, so a later undo can bring them back.

| sibling | fix |
|---|---|
| A held undo saved a write from a file that removes its row. So did a held `keep_entries: true` with no place for the file's row. | Such a write is judged by the file that serves. |
| A held, smaller table made a kept file's last rows written ones. | A file that only stands in is not cut to the table's size. |
| An undo took a held version's `added_params` for written arguments. | What is set aside says which arguments were filled in. |
| An edit was refused for an argument that a held undo had given back. | It may do without that argument. |

| option | why not |
|---|---|
| Set the withdrawn rows aside like writes. | An undo to the serving version, which never had them, would bring them back. |
| Withdraw arguments that were given back, too. | A write of the same value is not told from no write, and would be lost. It [was done later](../../decisions/recording-what-a-difference-cannot-show.md), once such a write left a note. |

**Test.** `tests/p4runtime/test_held_undos.py`, `test_trimmed_rows.py` and `held_versions.py`.

**Cost.** An undo stores the key and a fingerprint of each revived row twice. Writes wait for the acknowledgement of an edit that follows it behind a pause.
