# A failed atomic batch made a version

**How it showed.** A meter's first rates beside a duplicate insert ended as ABORTED, but a new version was live.

**Cause.** The program was edited before the rows were judged.

**Fix.** An atomic batch that needs an edit is first tried and rolled back. Another write could still make it fail between
the trial and its own write, so a trial that passes now has the deployment's other writes wait for it:
`test_an_atomic_batch_that_another_write_makes_fail_makes_no_version`. At first they waited for 15 s at most, and a check of that fix
brought the bug back with a slower rollout. Now they wait until the batch ends. A version that is acknowledged cannot be unmade, so
a batch that is cancelled, or whose rollout is paused, can still leave one. That only names
the meter or the digest, and has it off: no packet and no P4Runtime read can tell.

**Test.** `tests/p4runtime/test_truthfulness.py`, `test_an_atomic_batch_that_fails_makes_no_version`.

**Cost.** Such a batch is judged twice, and other writes wait for its rollout. Behind a stuck one they get 503, until its caller gives up or the deployment is paused.

**Found by.** The independent review of what tenants use in 0.3.0.
