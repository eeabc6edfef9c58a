# `cluster.json` stayed stale after a full disk

**Seen.** It gave a dead pid as running, long after there was room again.

**Cause.** A failed write was only logged.

**Fix.** It is tried again until it succeeds.

**Test.** `tests/cluster/test_up.py`.

**Cost.** None.

**Found by.** A model that wrote none of the code.
