# A key of a plain `enum` made every table's `entries` const

**How it showed.** An edit added a table that is keyed on an `enum` with no underlying type. Another table's deleted row came back, and that table refused all writes.

**Cause.** p4c writes no P4Info for such a program. `compile_p4` then compiled it again without one, and said nothing. Only the P4Info says which `entries` are const.

**Fix.** A source with no P4Info is accepted only if all its `entries` are const, by the program as p4c prints it. Otherwise the user gets p4c's message.

**What failed.** The first fix ran p4c once, and rejected every source that has no P4Info. That also rejected sound programs which 0.5.0 ran rightly:
those with a negative value in `const entries` or an anonymous action profile, the `chains` family among them.
p4c's dump of its IR has the facts for any source, but is no stable format, and took 1.5 MB for a program of a hundred lines.

**Test.** `tests/p4runtime/test_language.py`, `test_a_source_for_which_p4c_writes_no_p4info_is_not_deployed_with_all_its_entries_const` and the next.

**Cost.** A source with no P4Info and with writable `entries` is now rejected.

**Found by.** A model that wrote none of the code.
