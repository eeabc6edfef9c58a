# A copier that restarted after its last packet was taken for crashed

**Found by.** The simulator: `--registers` 31000954 at 0689399e.

**Seen.** `switch_failure` was 120 with no `unknown_fate`, and 22 packets were lost.

**Cause.** Two functions said whether a copier's counts were final. `settlement.py` asked if it had reported the closing. `losses.py` also demanded that it was still drained, and had not restarted.
So one added an estimate, and the other called it known.

**Fix.** A stored report of the closing is final, whatever becomes of the node.

**Test.** `test_a_copier_that_restarts_after_it_has_closed_a_generation_is_feared_to_have_lost_nothing` in `tests/rollout/test_late_counts.py`.

**Cost.** None.
