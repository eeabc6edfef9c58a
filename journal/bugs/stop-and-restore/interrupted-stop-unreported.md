# An interrupted planned stop emptied every register, and reported nothing

**Seen.** After a second SIGTERM, a register kept 0 of 50 cells, with `register_losses` 0 and no event.

**Cause.** The stop began with a generation that had no holders, so nothing later looked abandoned.

**Fix.** That generation takes the holders as its keepers, until their cells are stored. The next commit books whatever they have lost, as
after any crash. A restore books its losses too.

**Test.** `test_the_cells_that_an_interrupted_stop_loses_are_reported`, in `tests/rollout/test_keepers.py`.

**Cost.** None.

**Found by.** The independent review of the store in 0.3.0.
