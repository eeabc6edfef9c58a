# A drain of links broke `min_copies`

**How it showed.** All links of one of two hosts were drained, or left out of the fabric. That was granted, and one failure then stopped all 50 packets of 50. The dry run named nobody as degraded.

**Cause.** The trial of a change asked only whether flows kept a path, and the placer kept the copy that was cut off.

**Fix.** The trial asks the same rules as a drain of switches. The placer replaces a copy that is cut off, and keeps it only with no room and enough others. A dry run counts the copies in reach.

**Test.** `tests/rollout/test_redundancy.py`.

**Cost.** None that was measured.

**Found by.** A model that wrote none of the code, on real clusters of 0.7.0.
