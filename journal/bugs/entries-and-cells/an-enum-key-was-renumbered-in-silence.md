# An enum was still renumbered in silence

**Seen.** Found by a model that wrote none of the code. An edit reordered a plain enum that was a table's key, or that 0.5.0 had deployed. Rows and cells then stood for other members.

**Cause.** Members were known only from a P4Info, which p4c does not write for such a key, and only for registers.

**Fix.** The JSON lists every enum. `p4/bmv2/enums.py` finds the places that hold one, from copies, comparisons and the source that p4c quotes. An edit is refused if it moves a member of a register, or one that a kept row has.
A controller cannot write a moved member while a version with its old number serves.
Converting the rows was not tried: controllers and files give plain numbers, and would no longer name the same rows.

**What failed.** That guard had [gaps](gaps-in-the-guard-for-enums.md).

**Test.** `tests/p4runtime/test_enum_rows.py`, `tests/p4/test_source_entries.py`.

**Cost.** Writes wait while an edit of a program with enums is compared, and until its acknowledgement if it moves a member.
