# Requests had no deadline

**How it showed.** On a full WAN edits had no answer in 240 s, and were applied after their clients had gone.

**Cause.** An edit may try 8 splits of 24 placements each, and may be rehearsed again any number of times.

**Fix.** A request has 120 s from its arrival. It is then ended with 503, unless its decision is being saved, and cannot
be applied any more. This bounds the wait, and makes no placement faster.

**Test.** `tests/rollout/test_time.py`.

**Cost.** An edit that would have been admitted after 120 s must be sent again.

**Found by.** Following the reviews' leads, or mending their finds.
