# A preset survived its undo

**Seen.** Found by a model that wrote none of the code. `apply --undo-if-drops` said that it had undone an edit, and every packet was still dropped.

**Cause.** The restored document named no presets, so the undo inherited those of the edit that it undid.

**Fix.** Each version records its presets, inherited ones included, and an undo goes back to them. For versions of earlier releases, the upgrade works them out from the banks and the kept documents.

**Test.** `test_an_undo_goes_back_to_presets_that_the_restored_version_had_only_inherited` in `tests/p4runtime/test_inheritance.py`.

**Cost.** One compressed blob for each different set of presets among the kept versions.
