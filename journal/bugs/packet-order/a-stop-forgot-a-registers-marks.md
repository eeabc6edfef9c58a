# A stop forgot a register's marks

**Found by.** The simulator, at seed 51 of `PausingWorld`.

**How it showed.** A switch was paused with packets across a planned stop and the next start. They were resumed, and met the register after later ones of their flows.

**Cause.** The stop stored the cells without their marks.

**Fix.** The first page of a final reading has the marks, and they come back with the cells.

**Test.** `test_stored_cells_bring_back_the_marks_that_they_had_met`, and that seed.

**Cost.** 16 bytes in the store for each lane.
