# A link's drain failed requests with a bare 500

**Seen.** A check of the core promises drained an idle link, and ended that, while tenants planned edits. Some got 500 with no problem
document.

**Cause.** A new fabric replaces the leader's workers, which cancelled their jobs. The cancellation went on into the requests that waited
for them.

**Fix.** Those requests get 503, and so do those that were in line for a worker.

**Test.** `tests/control/test_workers.py`.

**Cost.** None.
