# A cancelled move and an undone change were reported as done

**Found by** a model that wrote none of the code.

**Seen.** `machines move` and `fabric apply` exited with 0, and the switch was where it had been.

**Cause.** Both took the end of the operation for its success.

**Fix.** Both look at the outcome: on which machine each node runs, and whether the fabric is the file's.

**Test.** `test_a_move_that_is_cancelled_and_a_change_that_is_undone_are_not_reported_as_done` in `tests/live/test_machine_changes.py`.

**Cost.** One more request at the end. `fabric apply` also exits with 1 if another change has followed its own before it looks.
