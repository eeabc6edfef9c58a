# A restore emptied registers

**Seen.** A second restore emptied registers that no packet had used. A running cluster's backup had none at all.

**Cause.** Cells that might be out of date were dropped, and a register counted as used once a switch held it.

**Fix.** A restore never drops cells. `backup` and `restore` first have the leader store all registers. See [the
decision](../../decisions/registers-through-a-restore.md).

**Test.** `tests/cluster/test_backups.py`, `tests/rollout/test_keepers.py`.

**Cost.** Both commands read every register, and the copies take room in the store. `register_losses` still rises for a restore onto a
running cluster, even if no packet came.

**Found by.** A model that wrote none of the code.
