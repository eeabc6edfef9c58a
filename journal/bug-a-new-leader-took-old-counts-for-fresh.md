# A new leader showed a silent rack's old counts as fresh

**How it showed.** A rack had been cut from the controllers for 20 s when the leader died. For 3.5 s the next one gave counts that were 26 to 30 s old
with no `stale_counts_s`. `GET /v1/drops` never said that they were old.

**Cause.** A node's silence was dated from when *this* leader found it down.

**Fix.** A node that this leader has never heard makes its deployments' counts stale from the first answer. Rows of drops have the field too.

**Still open.** The figure is then only a lower bound. The true one needs the time of each node's last report in the store. That was not tried.

**Test.** The last three of `tests/rollout/test_shown_counts.py`. One is expected to fail.

**Cost.** One more field. For 3.5 s after a change of leader, counts may be marked that are not yet 5 s old.

**Found by.** A review of the fixes for failures.
