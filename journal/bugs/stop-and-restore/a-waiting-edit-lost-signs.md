# An edit that waited across an upgrade turned -2 into 254

**Seen.** An `int<8>` register was widened by an edit that 0.4.0 had acknowledged.

**Cause.** Cells are extended by the sign that they carry, and neither old builds nor their saved pages had one. So a later edit of a paused
deployment did the same.

**Fix.** `old_cells.note_signs` marks every build and page, from the version's document or else its segments. It is a step to schema 6, so
it also reaches stores that 0.5.0 has migrated.

**Test.** `tests/cluster/test_waiting_edits.py`.

**Cost.** The first leader reads each program that has registers once more.

**Found by.** A model that wrote none of the code.
