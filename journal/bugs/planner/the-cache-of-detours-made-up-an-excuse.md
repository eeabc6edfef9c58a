# The cache of detours made up an excuse

**How it showed.** A new deployment was admitted onto the only detour of a paused edit, which then never went live.

**Cause.** The rehearsal with the newcomer failed and filled the cache. The one without it reused those routes, failed
too, and so excused the newcomer.

**Fix.** The fabric as it was is not judged by routes that were found for the fabric as it would be.

**Test.** `tests/rollout/test_schedules.py`.

**Cost.** None that was measured.

**Found by.** Following the reviews' leads, or mending their finds.
