# A planned stop did not miss a silent rack's counts

**Seen.** With a rack silent, the stop reported success. After the start, `entered` or `delivered` was short for good.

**Cause.** It asked only whether the switches had given their final counts.

**Fix.** It also names each silent rack that has routes and has not closed them, and exits with 1. What that rack has not reported cannot be
saved.

**Test.** `test_a_stop_says_that_it_lacks_the_counts_of_a_silent_rack` in `tests/rollout/test_stops.py`.

**Cost.** None.

**Found by.** A check of the operator's tools.
