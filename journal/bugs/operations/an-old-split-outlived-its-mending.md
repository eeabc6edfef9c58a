# An old split outlived its mending

**How it showed.** A store of an earlier version still bypassed its ACL after a migration, and after `apply --force`.

**Cause.** A split was reused whenever its source was unchanged.

**Fix.** Each build records `COMPILER_VERSION`, and the migration marks old ones. Upkeep splits an outdated target again and rolls it out like a move.
The old split is only where the search starts: no segment of it is used unchecked. If the new one adds bytes or does not fit, a warning and an event say so.
A version that serves behind a pause keeps its split and its warning.

**Test.** `tests/rollout/test_outdated_splits.py`, `tests/control/test_builds.py`.

**Cost.** After an upgrade every deployment is split once more, and switches whose segments change are reprogrammed.

**Found by.** The independent review of the store in 0.3.0.
