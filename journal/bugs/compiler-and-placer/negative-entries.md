# Negative entries missed, and cost registers their signs

**Seen.** Found by a model that wrote none of the code. The const range `-5 .. -2` matched nothing. And with any negative entry, a signed register was widened with zeros.

**Cause.** A range's end was clamped to 0. For a negative entry p4c writes no P4Info, which was the only source of signs.

**Fix.** Both ends wrap, and a range across 0 becomes two rows. With no P4Info, signs are read from p4c's print of its last pass.

**Test.** `tests/p4/test_source_entries.py`.
