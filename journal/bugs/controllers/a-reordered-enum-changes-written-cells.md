# An edit that renumbers an enum changes what cells mean

**Seen.** A cell that was written as "DENY" was "ALLOW", to reads and to packets, after an edit added a member before both. There was no warning.

**Cause.** Cells keep their numbers through an edit, and p4c numbers a plain enum's members by position.

**Fix.** An edit that gives a member of a register's enum another number is refused as `data_loss`. A P4Info or a `.p4` source shows the members. p4c's JSON alone does not say which enum a register has. Converting the cells was not tried.

**Test.** `test_no_edit_gives_a_cell_another_member_of_its_enum_unasked` in `tests/p4runtime/test_data_types.py`.

**Cost.** None.

**Found by.** A model that wrote none of the code.

**What failed.** The first guard also refused a commit that clears the cells, and missed members that a held version had appended. Both have tests beside that one.

**Still open.** Nothing guards a written row that is keyed on a plain enum. Nor are cells guarded if a `.p4` source has such a key, for which p4c writes no P4Info, or if 0.5.0 deployed the source. The JSON's own `enums` could guard all three, but cannot say which enum is stored, so it would refuse sound edits.
