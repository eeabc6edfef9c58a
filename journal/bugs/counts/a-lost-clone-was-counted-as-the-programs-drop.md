# A clone whose stash was lost was counted as its program's drop

**How it showed.** A clone whose cell had been overrun, or lost in a crash, counted as `program`.

**Cause.** A segment had only one way to drop.

**Fix.** Such a clone asks for another pass with an empty frame, which no other packet can, since an envelope is never cut. The packet loop counts that as
`clone_lost`. So the splitter, the interpreter and the engine need no second kind of drop.

**Test.** `test_a_clone_whose_cell_was_lost_is_not_counted…` in `tests/split/test_replication.py`, for both loops and at several cuts.

**Cost.** A new reason for drops.

**Found by.** A review of the fixes for failures.
