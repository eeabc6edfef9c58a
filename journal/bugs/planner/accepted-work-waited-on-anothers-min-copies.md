# Accepted work waited for good on another deployment's `min_copies`

**How it showed.** With no failure, an acknowledged edit never went live, a change of model stayed `restarting`, and a drain that its dry run had granted was blocked. Each needed a switch that a neighbour with `min_copies: 2` could not spare, as a copy or as a backup.

**Cause.** The rehearsal kept one copy and one path. The planner kept `min_copies` and the backups, in two other places.

**Fix.** Both ask `place/redundancy.py`: see [one set of rules](../../decisions/one-set-of-rules-for-backups.md). The placer also counts no copy on a drained switch when it looks for pinned ones.

**Test.** `tests/rollout/test_redundancy.py`, and the simulator's `--room`.

**Cost.** Such work is refused, or is placed elsewhere.

**Found by.** A model that wrote none of the code, on real clusters of 0.7.0.
