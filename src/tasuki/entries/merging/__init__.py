"""Works out the entries that a new version starts from, and which writes that discards.

1. A version's rows are its file with the written rows on top. `written.py` records which those are.
2. An edit keeps the written rows, but discards those that its file changes. `Mode.REPLACE` discards all.
3. `Mode.KEEP` discards none, and writes whatever keeps the rows as they were.
4. An undo takes an earlier version's file, keeps the written rows, and brings back those that were
   discarded since. Of several writes to one row, the latest counts.
5. Every edit starts from the version that serves, so one that never served has changed nothing.

**Every write that leaves the record goes into the new version's `SetAside`.** So the record and the set-aside
rows of the versions since any kept one have each row's last write between them.

A switch has a version's entries as a base, with a log replayed over it. A log is valid only for the base that
it was written over. So a space whose rows stay exactly as they are keeps its base and its log, and any other
space is *cut off*: it starts from the new version's own document, and its writes go to a new log.

```
all_spaces   the way of a merge, from top to bottom
job          what all its steps share: the origin, the edit and the result so far
shortcuts    spaces that stay as they are, and large tables in which only some rows are looked at
one_space    any other space, row by row: the five rules
conversion   a write as the new version would have it
ranking      the order of rows of equal priority
layout       the merged rows as a base, a log and marks
restoring    the written rows of a deleted version, or of one in a backup, as a new version's own
```
"""

from tasuki.entries.merging.all_spaces import merge

__all__ = ["merge"]
