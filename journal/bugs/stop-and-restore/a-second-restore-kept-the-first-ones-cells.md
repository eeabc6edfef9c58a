# A second restore kept the cells of the first

**Seen.** A deployment was deleted, restored from too early a backup, and then from the right one. Its register had 1, where that backup had 100, and `register_losses` did not rise. No release had this.

**Cause.** A deployment kept its cells through two restores if its count of losses was the same as in the second backup. But a deletion forgets that count, and a backup with no cells books no loss.

**Fix.** A restore that winds a deployment's registers back notes its serial in `Totals.wound_back_at`. Cells follow from a backup's only if that is the same in both.

**Test.** `test_a_later_backup_brings_its_cells_back_after_an_earlier_one_has_undone_a_deletion`, in `tests/rollout/test_keepers.py`.

**Cost.** One number for each deployment.

**Found by.** A model that wrote none of the code.
