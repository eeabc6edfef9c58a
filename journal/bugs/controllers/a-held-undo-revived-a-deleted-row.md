# A held undo revived a deleted row

A ledger of random writes and undos found it. Behind a pause: delete a file's row, undo to a version whose file lacks it, edit with `keep_entries: true`, and undo to a version whose file has it. The row was back.

The first undo set the deletion aside. The edit saw the same deletion in the version that serves, and noted it as `returned`, since its new file had the row. But while it is held, such a version
is compared with the file that it kept, which lacks the row. So the deletion was neither a write nor owed. That edit now notes no deletion as returned.

The other way was to ignore the `returned` rows of any version whose kept rows are unsettled. It needs the store's records in the merge, and was not built.
It is the right way all the same. A written row is lost on the same path, and to note nothing for rows either brings deleted ones back once the edit has served.
By reading, the mend has a mirror case too: write exactly the new file's row after the edit has served, and an undo past it deletes that row again.
