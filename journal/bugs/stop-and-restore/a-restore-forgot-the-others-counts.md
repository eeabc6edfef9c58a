# One deployment that lagged its backup made a restore forget every other's counts

**Seen.** A deleted deployment was restored from Monday's backup, and then from Tuesday's. Another's `entered` fell from 504 to 5. A check
of [the fix for older stores](a-restore-trusted-an-older-store.md), which had caused it, found it.

**Cause.** One count below the backup's had the whole store taken for an old copy.

**Fix.** Only its serial says that. Otherwise each deployment keeps the higher counts, and booked losses always stay.

**Test.** `test_each_deployment_keeps_the_higher_counts_of_a_backup_and_the_store` in `tests/rollout/test_keepers.py`.

**Cost.** None.
