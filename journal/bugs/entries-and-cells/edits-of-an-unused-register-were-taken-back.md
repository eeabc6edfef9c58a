# Edits of a register that was only declared were shown and never made

**Seen.** Found by a model that wrote none of the code. A live version narrowed, shrank and preset it, and the next version brought the old cells back.

**Cause.** Stored pages were converted for each read, and otherwise only by an owner. So they skipped every version that had no owner for them.

**Fix.** Before a version that changes a register is acknowledged, its stored cells are converted for the version that serves. That also covers the stored cells of a register with one holder.

**Test.** `test_edits_of_a_register_that_is_only_declared_are_not_taken_back_by_later_ones` and `test_stored_cells_that_a_shrink_has_removed_do_not_come_back_after_a_stop` in `tests/p4runtime/test_inheritance.py`.

**Cost.** Such an edit takes one more commit. If the register's last holders are silent, it gets 503 after 10 s.
