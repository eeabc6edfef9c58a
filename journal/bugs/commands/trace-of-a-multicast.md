# `trace` called a delivered multicast dropped

**Seen.** A group's first replica was for a port that the deployment lacks. `trace` said `no_such_port`, and the real packet
left by the second.

**Cause.** It followed the first copy that the *program* did not drop.

**Fix.** It follows the first that is delivered.

**Test.** `tests/api/test_inspection.py`, `test_a_trace_follows_the_copy_that_is_delivered`.

**Cost.** Nothing.

**Found by.** The independent review of what tenants use in 0.3.0.
