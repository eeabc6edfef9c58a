# Stored counts aged unnoticed

**How it showed.** A check of the core promises paused the store, or the leader, for 10 s. The first answers afterwards lacked drops that were 11 s old.

**Cause.** A bug of [the fix for counts that fell](shown-counts-fell.md). Only stored counts are shown, and nothing noticed that saves had stood still.

**Fix.** The reconciler dates the stored counts by the reports that they hold, and reads wait while that is 4 s ago. After a pause of its own it
dates nothing for one tick, since the reports that came meanwhile are still unread.

**Test.** `tests/rollout/test_shown_counts.py` and `tests/rollout/test_freshness.py`.

**Cost.** A leader whose steps block it for 4 s holds reads of counts, or answers 503, for up to 15 s.

**Found by.** A check of the core promises.
