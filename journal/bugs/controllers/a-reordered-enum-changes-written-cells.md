# An edit that renumbers an enum changes what cells mean

**Seen.** A cell that was written as "DENY" was "ALLOW", to reads and to packets, after an edit added a member before both. There was no warning.

**Cause.** Cells keep their numbers through an edit, and p4c numbers a plain enum's members by position.

**Fix.** None was tried. The edit would have to rewrite the cells, or be refused as `data_loss`.

**Test.** `test_a_cell_keeps_its_enum_member_when_an_edit_adds_one_before_it` in `tests/p4runtime/test_data_types.py`, which is expected to fail.

**Cost.** None.

**Found by.** A model that wrote none of the code.
