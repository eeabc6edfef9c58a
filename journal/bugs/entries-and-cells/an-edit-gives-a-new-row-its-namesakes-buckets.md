# Not a bug: an edit gives a new row the buckets of its deleted namesake

**Seen.** A check of the fix for shrunk tables emptied a row's bucket, deleted the row and inserted it again. An edit resized the table
before the row's first packet. None of 80 packets was green, where 50 are with no edit.

**Cause.** By reading, the deleted row's cell keeps its mark, and is the only one that has it.

**Fix.** None, since no promise is broken. [meters.md](../../../docs/reference/meters.md#limits) has said since 0.3.0 that what was spent may stay spent "for a row that
is deleted and inserted again". That also happens with no edit, whenever the row gets its old cell.

**Test.** One was expected to fail for a while. It asked for full buckets, and was removed.

**Cost.** None.
