# `tasuki maintain` skipped a switch just after a deletion

**Seen.** `test_two_runs_with_one_name…` in `tests/api/test_capacity.py` failed after the test before it, whose deployment had just been deleted. It passed alone.

**Cause.** A dry run calls every switch blocked that it cannot claim at once, even with no reason. `Waves.choose` gave that switch up. Why the claim waits there has not been traced.

**Fix.** A wave leaves a switch out only for a reason. The dry run's own answer is still wrong, and is a known issue.

**Test.** Those two tests, in their order.
