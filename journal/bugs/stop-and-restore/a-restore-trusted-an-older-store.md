# A restore trusted an older store over its backup

**Seen.** A stopped cluster's last backup was restored onto an old copy of its store, or just after an earlier backup. Its register came
back empty, and `entered` fell from 554 to 53. A check of the operator's tools found it.

**Cause.** The replaced store was taken for a later state of the backup whenever both had one identity.

**Fix.** Its counts go on only if its serial is not below the backup's. Its word on the cells holds only if its lineage
has been through the backup. Otherwise they come back, and are booked as doubtful.

**Test.** `test_a_store_that_has_not_been_through_a_backup_takes_neither_its_cells_nor_its_counts` in `tests/rollout/test_keepers.py`.

**Cost.** None.
