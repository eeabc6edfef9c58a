# A failed atomic batch made a version

**How it showed.** A meter's first rates beside a duplicate insert ended as ABORTED, but a new version was live.

**Cause.** The program was edited before the rows were judged.

**Fix.** An atomic batch that needs an edit is first tried and rolled back. Another write could still make it fail between
the trial and its own write, so a trial that passes now has the deployment's other writes wait for it:
`test_an_atomic_batch_that_another_write_makes_fail_makes_no_version`. They wait 15 s at most. A version that is acknowledged cannot be unmade, and
a stuck rollout must not stop all writes. So a batch whose rollout takes longer, or is paused, can still fail and leave a version. That only names
the meter or the digest, and has it off: no packet and no P4Runtime read can tell.

**Test.** `tests/p4runtime/test_truthfulness.py`, `test_an_atomic_batch_that_fails_makes_no_version`.

**Cost.** Such a batch is judged twice, and other writes wait for its rollout.

**Found by.** The independent review of what tenants use in 0.3.0.
