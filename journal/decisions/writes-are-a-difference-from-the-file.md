# Written rows are whatever the entries differ by from the last file

This held from 0.5.0 to 0.7.0. [Writes are now recorded.](recording-writes.md)

## The problem

A second `tasuki apply` replaced the entries. A tenant wrote 500 rows, applied a program with a larger table, and was told that "1 write" was
discarded. The undo did not bring them back. `keep_entries: true` avoided that, but then the file's `entries` were ignored, and no row could follow
a wider key: a gateway with 460,000 rows had to go live empty. `plan` failed on those rows, since the client loaded them all as one file.

The code had a case for each thing that could be kept: resized meters, meters with fewer buckets, sessions, groups that come into use, and an undo's new tables.
A merge and a conversion on top of those would have multiplied them.

## What counts as written

| option | outcome |
|---|---|
| What is in the log | Wrong. A branch copies a base's rows into the log, and a controller's version has a base that no file gave. |
| What differs from the version's base | Needs no earlier file. But after `keep_entries: true` with an empty file, the next plain edit with that same file would delete the base's rows, and the writes to them. |
| What differs from both the base and the last file | Keeps "with no writes, a merge replaces" after `keep_entries: true`. But a table that shrinks must drop deleted rows from its base, and then the deletion is forgotten and the file brings the row back. Two rules to explain. |
| **What differs from the last file** | Chosen. One definition, and base and log become only a way of storing. Its price: rows that `keep_entries: true` held against a file count as written from then on. |

These were compared on paper, by cases. Only the last was built. A controller's version inherits the last file, or else the next `apply` would count as adding
all its rows, and would win over every write to them.

## What an undo brings back

| option | outcome |
|---|---|
| The log that the restored version started from, as before | Misses all that was written while it was the latest. It also stored the whole log at every edit. |
| The log that it ended with | Brings back rows that a controller has deleted since. A row that came and went leaves no trace to say so. |
| **What each edit since has set aside** | Chosen. An edit that discards nothing stores nothing. A write that a file has come to make too is set aside as well, or the undo of that file would remove it. |

An edit that replaces the entries has writes wait. To let them through, the rows to set aside would be known only after the acknowledgement, and a
leader that died in between would lose them. That wait also removed the code that corrected a receipt's count afterwards.

## A wider ternary key

Leaving the mask alone agrees with an unchanged file, but a rule for tenant 5 would then match tenant `0x01000005`. Growing every mask stops a rule for one flag from matching
packets that have a new one. So a mask grows if it has the old top bit, which is also the rule for exact keys and prefixes. An unchanged file's row then has
another key than the converted one, and would look removed and added. So a row has two spellings, and the one that the file has is taken.

A row follows only if it can be converted back. A first draft let an undo drop any priority. A delete during a pause would then have missed its row in the version
that serves, and would still have been answered as live.

A removed parameter gets an edit refused, though the rows could follow. Its values would be lost, and an undo could then bring no row back.

## What the model found

`tests/p4runtime/one_switch.py` draws the three values of `keep_entries`, a controller's commits, and four more changes of shape. Writing its model showed two faults before
any run. A file's const entries followed into a table that was no longer const. And the order of equal rows depended on whether an edit took the short cut for unchanged tables.
Its first runs differed from the cluster in one thing, where the model was wrong: a session that a controller writes keeps its message, and so never equals a file's.

After that it found nothing in 48,000 steps: 48 fresh seeds of 1,000 steps each, with drains and deaths of the leader, at c9e13037. It makes about four steps a second on a core.

On one core that the whole cluster shared, 460,000 rows followed a wider key and an added parameter in 41 s, and a write waited 23 s for that. An edit that left their tables alone took 1.4 s.

## Left as it is

A row's direct counter and buckets are named by its key, so both start again when the key changes. The counter [was mended later](counts-follow-their-rows.md).

## Details that entries.md leaves out

They hold as of 0.7.0. [The manual](../../docs/reference/entries.md) has the rules that they refine.

- A version that a controller makes has no file of its own, unless it clears the entries. Its file counts as the last one, less the rows that its program has no place for.
  If the next file gives those rows again, they count as new, even if a write had deleted them.
- `plan` and `apply` name the tables that differ from the file. For a table that has been written to, they read all the file's rows, at about a second for each million. `apply` does so after the acknowledgement.
- `discarded_rows`: A written row that the new file also has, unchanged, does not count.
- An undo reaches back as far as versions are kept, and to the version that served through a longer pause until the next edit.
    If over 100 forgotten versions of that pause have set rows aside, the undo is refused.
    A row that stayed, or has come back, gets the rates that went with its meter, and the arguments that an earlier undo did without.
    A row that has come back is a written row again, so a later undo does not reverse what is then written to it.
- A write may race an edit. It waits for the acknowledgement
    instead if the edit has `keep_entries: false`, undoes held versions or follows a held undo that brought rows back, or if the entries are only the last file's.
- A write is converted for older versions that still serve. In such an older version, an insert replaces a row
  that is already present, and a delete ignores a row that is missing or const.
- Custom CRCs' parameters stay through an edit. If p4c has numbered the calls anew, each goes to the call that is most
  like its own, by text, action, input and result. Calls that are alike in all four go by their order. If that cannot be told, they are left out, and the version has the warning `hash_parameters`.

### Writes and versions

- **No edit discards a write that races it.** The write also goes to the coming version, and must fit it. Or it waits for the edit's acknowledgement, as with `keep_entries: false`.
- Among rows of equal priority, the file's come first, in its order, and inserted rows keep theirs. `keep_entries: true` keeps the present order, and an undo goes back to the restored version's.

A write is judged by the latest version. During a rollout or a pause it is also converted for the versions that still
serve, and is refused if it cannot follow to one of them, or that has no room. Where two versions run on the same
switches with different entries, a table holds the rows of both until the rollout ends, and a write needs room beside those.

### Value sets

The members become cases of the parser. So to
change them is an edit of the program, also when [a controller does it](../../docs/reference/controllers.md#writes-that-edit-the-program). A set counts as
one row: an edit keeps a controller's members unless the file changes that set. With `keep_entries: true`, a set keeps its members unless the file
names it. An undo goes back to the restored version's sets.
Members that are kept [keep their meaning](../../docs/reference/entries.md#state-keeps-its-meaning), and follow an edit that reorders the set's fields.
