# A write is recorded

## The problem

Written rows were [whatever differed from the last file](writes-are-a-difference-from-the-file.md). A write that equalled the file did not exist, and rows came from the latest version, which might never serve.
Three releases added a rule for each history that this got wrong, until what an edit left for an undo had 17 fields. The tests' model copied those rules, and so agreed with
[the bugs that outside histories went on finding](../bugs/entries-and-cells/writes-were-inferred-from-the-file.md).

## The model

It is the five rules in [the manual](../../docs/reference/entries.md#writes-and-versions). The merge of one table is one list of writes, each in the shape that it was made in, converted once, straight to the new version.
Discarded rows, the serving version's writes and writes behind a pause are only three sources of that list.

## Where the record is

All options were compared on paper, and only the chosen ones were built.

| option | outcome |
|---|---|
| A blob with all written rows, for each version | Every edit of a table with a million written rows would store them again. |
| The log, over a base that is exactly the file | The simplest rule. But a base ranks its rows 0, 1, 2, so rows that `keep_entries: true` keeps between a file's rows have no place. And an earlier store's bases are not their files, so its migration would have to compile. |
| **The log, with a mark on each row of which the log alone would say something else** | Chosen. Bases and banks stay as they are, a migration appends one record of marks, and a plain write adds nothing. |
| A flag in each logged change | Switches decode those, so it needs a new protocol. |

**Writes behind a pause** reach the serving version without the arguments that it lacks, and the deletion of a held file's row may not reach it at all. So the serving log also gets the write as it was made, with that version's number and schema.
The number says which file it was made over. Without that, a file that is applied twice would discard a write that came in between. A fingerprint of the row beneath was the other way, and would open a packed table in the path of a write.

**Deletions of inserted rows** were dropped by compaction. To keep them all would let a learning switch fill the store. Compaction now keeps one if a kept version's file, or what one has set aside, has the key.
That is worked out in the background, and cached. To mark such keys at each edit instead would make a plain edit of a large file go through its rows.
A discarded deletion comes back only if there is a row for it to delete, so that no answer depends on when a log was compacted. One case still does: an undo to a version that never served, whose file first gave a row that had been deleted before.

**Arguments that an undo does without** are set aside with that undo, and the row gets a mark that the next write removes.

**A restore** marks its rows with its version, and an undo past it takes them out. That alone still mixed two tables at the undo of the undo. So an undo that passes a restore is a restore too, and marks all that it brings back.

## Where an edit starts

From the version that serves, with three exceptions: none serves, a controller's clearing is owed, or a controller's version overtakes a rollout. The last was not in the plan. A controller that reconciles
just after `tasuki apply` brings no file, so it would have taken the applied rows away in silence, and kept that file's ports.

## What went wrong on the way

| found by | mistake |
|---|---|
| an earlier test | Rates that were written alone behind a pause made the held file's whole row a written one. |
| a second model's test of old stores | An undo refused a trimmed row for the lack of the very argument that it was about to give back. The tests' model had the same hole. |
| histories in memory | The last file's const entries counted as rows that the next file had changed. A row that was modified behind a pause took its rank from the held file. |
| histories on a cluster | A session could not be undeleted if only one pipeline had a table for it. |
| the ledger of the promise check | After ten held versions, the file that a write was made over was forgotten. Later versions now name up to 100 such files. |
| an earlier test | An edit that waits for room is tried on a draft in which its predecessor has gone live. That looked like a changed inheritance, and the edit failed. |
| reading | Rows that came and went behind a pause each left a note for good. |

On 0.7.0, 3 of 33 short histories on a cluster differed from the new model. With the new design, none of the last 1,669 did (14 steps each), nor any of 2,200 in memory (25 steps each).

## The cost

A million rows written to an exact table, through the command and HTTP, on SQLite. Each release ran once, on two cores of a busy machine, and both at the same time. Differences under a fifth are within what that shows.

| | 0.7.0 | recorded |
|---|---|---|
| inserts a second | 185,000 | 175,000 |
| one write, median | 7.0 ms | 7.4 ms |
| an edit of another table | 2.4 s | 2.5 s |
| an edit of one row of the file | 4.7 s | 5.6 s |
| `keep_entries: false` | 12.3 s | 14.9 s |
| the undo of that | 29.0 s | 17.5 s |
| the leader's memory after the edits, and after the undo | 587 and 904 MiB | 651 and 879 MiB |
| the store's file | 51 MiB | 45 MiB |

Not measured:

- An edit begins again if the version before it flips meanwhile, unless nothing is written and no row has state. Before, it did only if the flip changed an array.
- A write behind a pause or during a rollout takes one more item in the serving log, until the flip.
- `keep_entries: true` with another file, and a restore onto a deployment that exists, store a mark and a copy of each row that they write.
