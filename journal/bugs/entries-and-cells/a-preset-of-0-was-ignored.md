# An edit that changed a register's preset to 0 was ignored

**Seen.** A check of the clients turned a flag off by changing its preset from 1 to 0. The version went live, and packets went on reading
1.

**Cause.** A register whose presets were all 0 counted as one with none given, which keeps its cells and its earlier presets.

**Fix.** It counts as named. It starts afresh if it began with other presets, and is kept if it began with none, so no deployed register is
emptied by an upgrade.

**Test.** `test_presets_of_0_start_a_register_afresh_only_if_it_began_with_others` in `tests/control/test_builds.py`.

**Cost.** None.

**A review of this fix** found that the upgrade then emptied a register whose preset had been changed to 0 under 0.3.0, since the old build is split again. Presets of 0 now
keep any register of such a build, and builds remember that in `zeroed_registers` (`test_presets_of_0_that_an_older_tasuki_ignored_never_empty_the_register`).
