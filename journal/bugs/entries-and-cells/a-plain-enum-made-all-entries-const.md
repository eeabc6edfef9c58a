# A key of a plain `enum` made every table's `entries` const

**How it showed.** An edit added a table that is keyed on an `enum` with no underlying type. Another table's deleted row came back, and that table refused all writes.

**Cause.** p4c writes no P4Info for such a program. `compile_p4` then compiled it again without one, and said nothing. Only the P4Info says which `entries` are const.

**Fix.** p4c runs once. If it fails, the user gets its message, and is told to give the enum a type or to deploy p4c's JSON.
Reading the constness from p4c's dump of its IR would have kept such sources working, but that dump is no stable format.

**Test.** `tests/p4runtime/test_language.py`, `test_a_source_for_which_p4c_writes_no_p4info_is_not_deployed_with_all_its_entries_const`.

**Cost.** Such a source is now rejected, even if it has no `entries`.

**Found by.** A model that wrote none of the code.
