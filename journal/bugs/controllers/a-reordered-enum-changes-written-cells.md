# An edit that renumbers an enum changes what cells mean

**Seen.** A cell that was written as "DENY" was "ALLOW", to reads and to packets, after an edit added a member before both. There was no warning.

**Cause.** Cells keep their numbers through an edit, and p4c numbers a plain enum's members by position.

**Fix.** An edit that gives a member of a register's enum another number is refused as `data_loss`. A P4Info or a `.p4` source shows the members. p4c's JSON alone does not say which enum a register has. Converting the cells was not tried.

**Test.** `test_no_edit_gives_a_cell_another_member_of_its_enum_unasked` in `tests/p4runtime/test_data_types.py`.

**Cost.** None.

**Found by.** A model that wrote none of the code.

**What failed.** The first guard also refused a commit that clears the cells, and missed members that a held version had appended. Both have tests beside that one.

Rows, and programs with no P4Info, got [a guard of their own](../entries-and-cells/an-enum-key-was-renumbered-in-silence.md).
