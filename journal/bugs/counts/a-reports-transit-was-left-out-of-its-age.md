# `counts_age_s` left out a report's time in transit

**Found by** the promise check, which saw it 9 and 31 ms too low beside a rack that was cut off.

**Cause.** A report was dated by its arrival.

**Fix.** A report carries its node's steady clock. The leader takes the least offset among the node's last 16 reports, and allows 0.25 s for that quickest one.
Keeping the least offset for ever was tried first. One step of the leader's clock would then have made all counts look stale for good.

**Test.** `test_a_report_that_was_slow_to_come_is_dated_by_when_it_was_made` in `tests/rollout/test_waiting_packets.py`.

**Cost.** Ages are up to 0.25 s higher.
