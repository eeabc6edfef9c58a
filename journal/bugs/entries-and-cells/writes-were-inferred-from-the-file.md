# Writes were inferred from the file

**Who found it.** A model that wrote none of the code, with random histories on real clusters. Three releases had mended the same mistake one path at a time.

**How it showed.** With no fault, and most with no pause:

| history | what went wrong |
|---|---|
| Keep a file's row with `keep_entries: true`, delete it, undo. | The deleted row was back. |
| Behind a pause delete a row, undo, keep the entries; resume, insert that row, undo. | The answered row was gone, and not counted. |
| Two held undos, an edit that keeps the entries, and back to the first undo. | A written row was discarded. |
| An edit changes a written row in the file, and its revert overtakes it. | The write was gone, although that edit never served. |
| Pause, `keep_entries: false`, then `true`. | The written rows were gone. |
| An overtaken edit removes a table. | The table returned without its written rows. |
| A controller's version lacks a deleted row's action or table, and the file is applied again. | The deleted row was back. |
| An edit gives no value for an added parameter. | It took a held version's. |
| Restore from a backup, undo, and undo that. | The table was a mix of both. |

**The cause.** Written rows were whatever differed from the last file, and an edit started from the latest version. So a write that equals the file did not exist, and a version that never served had to be
reasoned away afterwards, with a field for each way in which it could have left a trace.

**The fix.** [Writes are recorded, and every edit starts from the version that serves.](../../decisions/recording-writes.md) That entry has the cost.

**The tests.** `tests/p4runtime/test_recorded_writes.py`, `tests/api/test_overtaken_edits.py`, and the short histories of `tests/p4runtime/test_model.py`.
