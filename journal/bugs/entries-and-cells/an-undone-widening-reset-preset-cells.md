# The undo of a second widening reset preset cells

**Seen.** Found by a model that wrote none of the code. A register with the preset -1 went from 16 to 32 to 48 bits and back to 32. Every written cell was reset.

**Cause.** An unchanged preset kept its cast only if the width did not fall. Otherwise it was read anew, and differed from what the switch had.

**Fix.** An unchanged preset keeps its cast at any width.

**Test.** `test_the_undo_of_a_second_widening_sets_no_cell_whose_preset_is_unchanged` in `tests/p4runtime/test_model.py`.

**Cost.** None.
