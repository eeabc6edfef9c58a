# A failed atomic batch made a version

**How it showed.** A meter's first rates beside a duplicate insert ended as ABORTED, but a new version was live.

**Cause.** The program was edited before the rows were judged.

**Fix.** An atomic batch that needs an edit is first tried and rolled back. Another write can still make it fail between
the trial and its own write. The version then only names the meter or the digest, and leaves it off. That is **still open**:
to close it, all other writes would have to wait for a whole rollout, which was not tried.
`test_an_atomic_batch_that_another_write_makes_fail_makes_no_version` is expected to fail.

**Test.** `tests/p4runtime/test_truthfulness.py`, `test_an_atomic_batch_that_fails_makes_no_version`.

**Cost.** Such a batch is judged twice.

**Found by.** The independent review of what tenants use in 0.3.0.
