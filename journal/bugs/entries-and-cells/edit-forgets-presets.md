# An edit with no presets zeroed a preset register

**Seen.** A register was preset to 5, and no packet had met it. `RECONCILE_AND_COMMIT` moved its segment. It read 0, with no loss reported.

**Cause.** The presets were only in the old version's bank, and cells that no packet had used were not handed over.

**Fix.** A register's presets last for as long as its id: `control/builds.py` copies them from the earlier bank into the new one. So they
also hold if both holders are lost after such an edit.

**Test.** `test_a_register_keeps_its_presets_through_an_edit_that_gives_none`, in `tests/control/test_builds.py`.

**Cost.** A compilation reads the presets of the earlier banks that have a register.

**Found by.** The independent review of writes in 0.3.0.
