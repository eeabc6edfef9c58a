# A row's count is named by its oldest key

**Problem.** A direct counter's cell was a hash of a row's masks and values by position. Rows followed an edit of their table's keys, and their counts did not.
On a running cluster, rows that had counted 1 and 2 showed 2 and 1 once two keys had changed places, and a prefix that grew showed 0 (`tests/p4runtime/test_rekeyed_counters.py`).

**Options.** Only the last was built, so there are no numbers to compare.

| option | why not |
|---|---|
| Warn. | That was the state before. The answer stayed wrong. |
| Move the counts at the edit. | Two versions count side by side, in copies, in the store's totals and through undos. |
| A hash that ignores order and width. | It renames every stored count. And a prefix's priority depends on its key's width when it got one. |
| Keep the table's first layout in the build. | A controller reads and resets counts of a version that has no build yet. One layout also misses that priority. |
| Keep each change of keys in the version's document. | Chosen. |

**Choice.** An edit hands the latest document's `key_changes` on, and adds its own, or takes the last one away if it reverses that.
A row is converted back, change by change, by the code that makes rows follow, for as long as converting it forward gives the same row. So two rows never share a cell.
One that stops on the way is hashed with that layout. With no changes the hash is the old one, so nothing stored is migrated.

A file's unchanged row keeps its short mask under a wider key, and a written row's mask grows. A table may hold both, so a change lists the file's rows that have the count.
Without that list, either those rows would have lost counts that they kept before, or two rows would have shared one.

**Cost.** Each edit has one more call to a worker. It loads both programs if they differ and have a direct counter. This was not measured.

## Buckets, and written rows with short masks

**Problem.** The design above left two faults. A direct meter's rates and buckets still went by the plain hash, so an edit refilled them, or gave them to the mirrored row.
And the list of second spellings came from the two files, so a written row with the mask `0x00ff` lost its count, silently, when its key narrowed to 8 bits.
Taking the last change away had the same fault for a row that was written in between. `tests/p4runtime/test_rekeyed_meters.py` shows each on a running cluster.

**Invariant.** A row's state belongs to that row, whatever becomes of its key, and never to another row.

| option (only the last two were built) | why not |
|---|---|
| Rewrite the owner in each bucket at the flip. | Two versions use one register side by side, and each would refill the other's cells. |
| Give both spellings one number. | A table may hold both. |
| List the written rows too, and work out from the mode which of them stay. | It would be a second copy of the merge's rules. |
| One number, `state_id`, for counts, rates and buckets. | Chosen. The conversion of keys moved into `p4/`, where the entries' loader and the interpreter can call it. |
| Have the merge say what becomes of each row, and check the changes against that. | Chosen. The same answer gives the warning its count, and each row its meter's cell. |

If a row would get another number, the change is recorded from the rows themselves, and the entries are merged again while writes wait.
After the merge, an insert that would have two numbers in two versions is refused, so a write that races the edit cannot break the invariant.

**Found on the way.** With no change of keys at all, a rated row that a file added kept the cell that the file's loader had given it, which a written row could hold too.
The two then refilled each other's buckets.

**Cost.** An edit that changes such a table's keys is merged even if nothing was written, and twice if a row has a second spelling. This was not measured.

## Details that entries.md leaves out

They hold as of 0.7.0. [The manual](../../docs/reference/entries.md) has the rules that they refine.

- A file's row is the same row if the new file gives it as [the manual's table](../../docs/reference/entries.md#rows-follow-their-table) converts it, or leaves all its masks, ranges and priority as they were.
- Under a narrower key, two rows' masks can become one. Two such written rows get the edit refused. Otherwise the merged row has the count and buckets of one of the two:
    the written row if it stays, or else the file's. Of two rows in the file, it is the one that the new file leaves as it was.
- An edit of a table's keys counts the lost counts and buckets in `cells_lost`. If it also renames the table, the warning has no count.

### Counts and buckets follow their row

A row whose key changes keeps its direct counter's count, and its direct meter's rates and buckets, through undos and pauses too. No other row gets them.
Tasuki notes this as `key_changes` in the stored document, and ignores that key in one that is sent.
A table remembers 512 keys in all, such as 128 edits of four keys, and 262,144 renumbered rows. Beyond that, an edit of its keys gets 422 unless it renames the table's direct counter and meter.

- Under a narrower key, the masks `0xffff` and `0x00ff` both become `0xff`. Two such written rows get the edit refused.
- If an edit changes a table's keys and some rows' counts or buckets are lost, `plan` and the answer count them in the warning `cells_lost`.
- While a version with other keys still serves, an insert is refused if it would count there as another row: under a key that has just been widened, write the mask `0xffff`, not `0x00ff`.
