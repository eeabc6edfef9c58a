# A held version stopped the digests of the one that served

**Seen.** Found by a check of the clients and connectors. A rollout was paused and a file applied. The primary then got 0 of 20 digests,
for as long as the pause lasted.

**Cause.** Digests, their configs and the rows with idle time-outs were taken from the latest version.

**Fix.** They are taken from the version that serves.

**Test.** `test_the_version_that_serves_sends_digests…` in `tests/p4runtime/test_side_by_side.py`.

**Cost.** None.
