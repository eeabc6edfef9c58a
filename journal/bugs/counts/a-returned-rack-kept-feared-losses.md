# A rack that returned kept losses that were only feared

**How it showed.** A review of the fixes for failures cut a machine off for 14 s. It lost 16 packets on its links, and after its return
`switch_failure` stayed at 301. Packets that were delivered, or counted as `no_path`, were in that figure too.

**Cause.** `Generation.unseen` bounds what may have entered at a rack since its last report. It is fixed when the generation closes, and was
still added after the rack had given its final counts.

**Fix.** It is left out once every endpoint and copier has reported the generation closed.

**Test.** `test_a_rack_that_returns_from_a_partition…` in `tests/rollout/test_partitions.py`.

**Cost.** None. A *switch* that returns after its generation is forgotten may still count, as `no_path`, packets that are in `switch_failure`,
which is an upper bound.

**Found by.** A review of the fixes for failures.
