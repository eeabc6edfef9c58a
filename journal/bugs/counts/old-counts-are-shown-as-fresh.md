# Old counts were shown as fresh

**How it showed.** A leader that had heard no controller for 15 s answered with the counts that it had, and nothing in the answer
said how old they were. So it did at once while a rack was out of its reach. The list of promises found the first, and a review of
the fixes for failures the second.

**Cause.** `Freshness` gave up after `longest_catch_up_s`, so that there would be some status.

**Fix.** With no controller, a request for counts is refused for as long as that lasts, unless it has `allow_stale=true`. A status
has `stale_counts_s` whenever its counts are over 5 s behind. To refuse it for a silent rack too would hide `live_version` for as long
as one machine has no power, and no leader can know that rack's counts. `/metrics` goes on answering, since the alerts need it.
At first the short cut for the operator's polls ignored `allow_stale`, which the test of the API's description showed.

**Test.** `tests/control/test_leader.py`, `tests/rollout/test_freshness.py` and `tests/rollout/test_shown_counts.py`.

**Cost.** A plain request for a status or for drops gets 503 while all controllers are away. One more field, and one more metric.

**Found by.** A review of the fixes for failures.
