# After an undo, `apply` sent nothing though the entries were not the file's

**Seen.** Found by a check of the clients and connectors. An undo went back to a version that had started with written rows. `plan` then
said "no change" of that version's file, and `apply --force` discarded the rows without a word.

**Cause.** The restored entries began a lineage whose count of writes was 0, and that count is what says that the entries are the
document's.

**Fix.** The snapshot that a version starts from has its count of writes, and an undo goes on from that.

**Test.** `test_entries_that_an_undo_brings_back…` in `tests/control/test_submitting.py`.

**Cost.** None. The snapshot's format is new in this release.
