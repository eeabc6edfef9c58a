"""Works out the entries that a new version starts from, and which writes that discards.

One definition covers every kind of edit: **the writes are whatever the present entries differ by from the
last file.** A new version's entries are its own file with some writes on top, and `Mode` says which writes.
Every write that is not still a difference afterwards is set aside, so an undo can put it on top again,
once.

A switch has a version's entries as a base, with a log replayed over it. A log is valid only for the base that
it was written over. So a space whose rows stay exactly as they are keeps its base and its log, and any other
space is *cut off*: it starts from the new version's own file, and its differences from that file are written
to a new log.

```
all_spaces   the way of a merge, from top to bottom
job          what all its steps share: the two versions, the edit and the result so far
shortcuts    spaces that stay as they are, and large tables in which only some rows are looked at
one_space    any other space, row by row
conversion   a row as the new version would have it
ranking      the order of rows of equal priority
layout       the merged rows as a base and a log
undoing      bringing back what edits have set aside
trimming     the rates and arguments that rows have done without

stranded     the writes that the version which serves has, and a held one lacks
discards     how many of those the new version lacks too
held_writes  which differences of held versions are writes
reviving     which rows and arguments only a held version has given, and nobody has written
```
"""

from tasuki.entries.merging.all_spaces import merge, ranks_in, writes_in

__all__ = ["merge", "ranks_in", "writes_in"]
