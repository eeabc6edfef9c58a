# A signed register that packets only wrote was widened with zeros

**Seen.** Found by a model that wrote none of the code. -5 became 65,531. An unchanged preset of -1 also seemed changed, and reset the cells.

**Cause.** The sign was known only from plain fields that the register was read into or written from. Presets were compared after the cast.

**Fix.** The sign comes from the P4Info, then from the source, and only then from uses, which now include signed expressions. Presets are compared as they were given.

**Test.** `test_a_registers_sign_is_that_of_its_source_whatever_it_is_written_from` in `tests/control/test_builds.py`, and `test_an_unchanged_negative_preset_sets_no_cell_of_an_unsigned_register_that_is_widened` in `tests/p4runtime/test_inheritance.py`.

**Cost.** None.
