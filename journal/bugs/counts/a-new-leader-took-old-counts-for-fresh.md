# A new leader showed a silent rack's old counts as fresh

**How it showed.** A rack had been cut from the controllers for 20 s when the leader died. For 3.5 s the next one gave counts that were 26 to 30 s old
with no `stale_counts_s`. `GET /v1/drops` never said that they were old.

**Cause.** A node's silence was dated from when *this* leader found it down.

**Fix.** A node that this leader has never heard makes its deployments' counts stale from the first answer. Rows of drops have the field too.

The figure was then still too low: 5 s at first. So a node's tally now says since when it has been silent. One that fell silent while there was no
leader is dated from the last report of any node that was stored. That errs on the high side, most in a cluster that was idle.

A later review found that `GET /v1/drops` said nothing of a deployment with no drops yet, or of drops with no owner. The first now gets a row of 0 packets while it is stale,
and the second are dated by any silent rack.

**Test.** The last six of `tests/rollout/test_shown_counts.py`.

**Cost.** One more field in answers, and two in a stored tally. For 3.5 s after a change of leader, counts may be marked that are not yet 5 s old.

**Found by.** A review of the fixes for failures.
