# An undo of a restore revived a deleted row

Random sequences of writes, restores and undos found it in three of ten trials. Insert a row, back up, `store restore --only`, delete the row, and undo to the first version: the row was back.

**The cause.** A restore sets the present rows aside, and then writes the backup's. A write is known only as a difference from the file, so the deletion of a row that the file lacks leaves no trace.
The restore did note its keys as `returned`, which bars what *earlier* edits had set aside for them. Its own set-aside rows were still owed.

| option | why, or why not |
|---|---|
| Take every key of the backup that is no longer as the backup had it for written. | A restore that was cut short never wrote some of them. Its undo would lose the rows that it had set aside there. |
| Record each deletion. | It adds a tombstone to every write, for a rare undo. |
| **Note when the restore has written all its rows, and let its return bar its own set-aside rows from then on.** | It is one more commit for each restore, and the rule for returns stays the only one. |

If a later file has the backup's very row, and a still later file drops it, the undo takes that for a deletion too. The same holds for any row that an undo has returned.
