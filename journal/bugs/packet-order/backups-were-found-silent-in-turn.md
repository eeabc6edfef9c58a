# A pod that was cut off lost 1.5 s of its packets

**Seen.** By a sweep over hand-built clusters, in 6 of 24 timings.

**Cause.** Idle backups were not probed. Packets found each silent link in turn, and more kept coming, to be overtaken later.

**Fix.** [The first missed probe has all the backups probed](../../decisions/order-by-flow.md). A switch refuses once each of its ways to a register is lost, silent or refusing.

**Test.** `test_a_pod_that_is_cut_off_for_a_moment…` in `tests/rollout/test_late_packets.py`.

**Cost.** Probes on those backups for 3 s. A recirculating program's packets all wait at their ingress while there is no way to its next pass.
