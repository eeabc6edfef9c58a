# `plan` said "no change" of a preset of 0 that emptied a register

**Seen.** Found by a check of the fix that tells presets of 0 from others. The last version named no presets, and the register had begun
with some.

**Cause.** `plan` compares documents, and took presets of 0 for none. The leader goes by what the register began with.

**Fix.** Any presets that the last document lacks are listed, with the remark that the register starts afresh unless it began with these.

**Test.** `test_presets_of_0_differ_from_having_no_presets` in `tests/api/test_changes.py`.

**Cost.** None.
