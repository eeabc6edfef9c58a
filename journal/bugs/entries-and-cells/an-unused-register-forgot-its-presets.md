# A version that only declared a register made it forget its presets

**Seen.** Found by a check of the fix that keeps an unused register's cells. After such a version, a register whose holders were both
killed came back empty, and not with its presets.

**Cause.** Presets were looked for only in the banks of the segments that use a register.

**Fix.** A build keeps those of its unused registers in a bank of their own.

**Test.** `test_a_register_keeps_its_presets_through_versions_that_only_declare_it` in `tests/control/test_builds.py`.

**Cost.** A stored build has the new field `unused_presets`.

**Mended again.** The same check gave presets to a register while it was only declared, and it later began at zero. A build now keeps
such a register too (`test_presets_that_a_register_is_given…`).
