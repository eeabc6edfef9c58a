# A source row is known by its match

**Problem.** P4 gives the lines of a table's `entries` priorities that count down to 1. A row was known by its match and its priority, so one appended line made every other line a new row.
Deletions were undone, and counts, rates and buckets were lost.

**Options.** Only the last was built, so there are no numbers to compare.

| option | why not |
|---|---|
| Count the losses, or warn. | The tenant changed none of those lines. |
| Keep each row's first priority. | There is no priority below 1 for an appended line. Counting down from a large number would change which of a written row and a source row wins. |
| Convert rows between versions by a map in the stored document. | The last file is kept as it was sent, with no such map, and may be of a far older program. |
| Hash a source row's state by its match alone. | It renames every stored count. A written row that becomes a source row would lose its count too. |
| List the source rows in each table's signature, and record renumberings in `key_changes`. | Chosen. |

**Choice.** `Renumbering` pairs two signatures' source rows by their match, after any change of keys. Lines with one match are paired by action and priority, and then by order.
It needs no history, so merges, undos, the comparison with the last file, writes during a pause and `plan` all use it. Any other row keeps its priority, and cannot follow if a source row takes its key.

For counts and buckets, the last of a table's `key_changes` has a permutation of each match's priorities. Later renumberings are composed into it, so appending a line every hour does not lengthen the list.

A line whose written priority changes is also the same row. p4c's output does not say which priorities were written, and `RECONCILE_AND_COMMIT` forgets them.

## Details that entries.md leaves out

They hold as of 0.7.0. [The manual](../../docs/reference/entries.md) has the rules that they refine.

- Each such row is known by its match. P4 numbers the priorities by the rows' places, so a line that is added or removed gives other lines new priorities.
  They keep their deletions, modifications, counts, rates and buckets. A written row cannot follow if one of them takes its match and its priority.
  An edit that makes a deleted row const brings it back, and counts the deletion as discarded.

### A program's own entries

Each such row is known by its match. So it keeps its deletion, modification, counts and rates when a line that is added gives it another priority.

| the deployment has | `entries` that are not `const` |
|---|---|
| JSON and a `p4info`, as from a controller | can all be changed. Their priorities count down to 1, in the order in which they win. `RECONCILE_AND_COMMIT` keeps those that a .p4 file gave, and its `const` entries. |
