# `apply --force` did not heal a damaged split or bank

**Seen.** With one bit flipped in either, the remedy that `store verify` prints failed with "The blob … is damaged".

**Cause.** Each compilation first read the earlier split and banks.

**Fix.** It does without those that cannot be read. With no earlier split the program is split from nothing.

**Test.** `tests/cluster/test_backups.py`, `test_applying_a_deployment_again_heals_a_blob…`.

**Cost.** Nothing.

**Found by.** The independent review of the store in 0.3.0.
