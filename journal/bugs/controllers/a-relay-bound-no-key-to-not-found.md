# A relay's NOT_FOUND did not hold for the call's copies

**Seen.** Found by a model that wrote none of the code. A keyed Write got `NOT_FOUND` through a follower. Its copy then changed a new deployment of that name.

**Cause.** The relay's probe got the `NOT_FOUND`, so the leader never saw the key.

**Fix.** A probe takes `NOT_FOUND` as a sign of a leader that knows the caller, and the call is passed on.

**Test.** `test_a_write_that_found_no_deployment_through_a_follower…` in `tests/p4runtime/test_repeats.py`.

**Cost.** None.
