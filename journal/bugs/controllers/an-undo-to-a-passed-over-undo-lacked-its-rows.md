# An undo to a passed-over undo lacked its rows

The ledger of random writes and undos showed a deleted row that came back after eight steps. That looked too rare to mend. Printing each merge showed that three steps are enough, and that a written row goes missing in the same way:
behind a pause, undo to version 1, which brings back a row that version 2 had discarded; undo to 2; and undo to the first undo. The row was not there, although an undo to 1 still had it.

**The cause.** An edit that replaces a held undo notes that undo's revived rows as `withdrawn`, and owes them to an undo. But an undo of *all* held versions starts from the one that serves, and
erases what the versions in between had noted. Nothing then said what they had been given.

| option | why, or why not |
|---|---|
| Note the rows as `withdrawn` in the passing undo's own record. | That record has the serving version's schema, which may lack their table, and undos to earlier versions read it too. |
| **Keep them with the passed-over version's `ranked_by`.** | That already has the later versions' notes, in their own schemas, and only an undo to that version reads it. The last held version's revived rows are added. |

Versions that 0.6.0 passed over have no such record.
