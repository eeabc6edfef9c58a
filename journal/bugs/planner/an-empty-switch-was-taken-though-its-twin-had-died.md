# An empty switch was taken although its twin had died

**Seen.** A run of fresh seeds: `--paths` 34000520 lost five packets that had a path. A switch was draining, and the other copy
of its segment died while there was no leader. The next leader reprogrammed it. By hand, a maintenance was granted in the same way, and its
deployment's flows were dropped from then on.

**Cause.** A step first moved on the switches that were empty, and then laid repairs. A repair recalls a draining switch that it needs, but
not one that is being loaded, or is granted.

**Fix.** While anything has failed, empty switches are taken only after the step's repairs.

**Test.** `tests/rollout/test_recalls.py`. The seed passes with this fix alone.

**Cost.** Such a step looks at the draining switches once more.
