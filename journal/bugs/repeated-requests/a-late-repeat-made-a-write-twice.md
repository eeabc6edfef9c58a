# A command made its write twice, and undid a later one

**Seen.** Found by a check of the clients and connectors. `tasuki entries modify` was committed, and the leader paused before it answered.
Someone set the row again. When the paused leader was killed, 55 s later, the command repeated its key and the first value was back. With a
paused follower first in its list, a command hung for 6 minutes and failed.

**Cause.** A paused process keeps its connections open, so the client waited 180 s, and then tried the same address again. Receipts are kept
for 30 s or 256 writes, and a repeat did not say how old it was.

**Fix.** While a client waits it asks each second who leads, and turns there. A repeat has an `Idempotency-Age`, from the client or from a
relay. If it has no receipt, and one of that age may have been forgotten, it is not made, and the answer says that the outcome is unknown.

**Test.** `tests/api/test_still_orchestrators.py`, and `test_a_repeat_that_is_older_than_the_receipts…` in
`tests/control/test_submitting.py`.

**Cost.** A write that is repeated over 30 s after it was first sent may fail though it was never made. A waiting client sends a small
request a second. A deployment's stored head has `forgotten_s`.
