# On too few cores, the drops of a cut were counted late

**Seen.** Drops were counted over 5 s after their packets were sent, though the status said so. Counts were withheld for 9 s, and flows waited
8 s after a healing.

**Cause.** A buffered packet is dropped only once new routes have shown that it has no path, and on busy cores those take seconds. The longest
delays had [another cause](../buffering/a-full-machine-found-cuts-late.md), which is mended.

**Fix.** Only [so that the status says so](late-counts-passed-for-fresh.md). To drop them after 5 s, whatever the routes, would lose packets that have a path.

**Test.** `tests/rollout/test_late_counts.py` has one for a step that waits for a worker.

**Found by.** The promise check.

**Since.** With twelve busy loops on a cluster's two cores, 6 of 33 readings were still over 5 s behind, and 3 of those did not say so. To date the
counts by the last sweep changed nothing that the simulator could show, and was left out.

The status now [says so in every case that the simulator can make](../../decisions/the-age-of-counts.md). The drops are as late as before.

**In 0.6.0** such packets are [shown as waiting](../../decisions/waiting-and-unknown-packets.md), which needs no step of the planner.
