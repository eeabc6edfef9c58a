# A split that ignored assertions went on serving

**Seen.** After an upgrade, its new split fitted only if another deployment moved. None did, and packets that failed the assertion were delivered.

**Cause.** The migration outdated such splits, but `_was_misread` did not count them as wrong.

**Fix.** It does.

**Test.** `tests/control/test_builds.py`.

**Cost.** Other deployments may move, and the new split may lower the MTU.

**Found by.** A model that wrote none of the code.
