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

**Left.** A direct meter's buckets still go by `row_id`, which the entries' loader computes below the code that converts rows.
A written row whose mask has a narrowed key's top bit, and none above it, is not on the list, so it starts from the count of the row with the longer mask: 0, unless there was one.
