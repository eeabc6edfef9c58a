# `tasuki up` outlived SIGTERM, since a failing call swallowed the cancellation

**Seen.** `tasuki up --cluster` got SIGTERM as a peer's store member was killed, and ran on through four signals.

**Cause.** grpclib ends a call by cancelling its task, and raises the call's error in place of any `CancelledError`, also another party's. The loop that waits for admission retried. `asyncio.wait_for` before Python 3.12 has the same flaw when its work ends in the same turn, and had 15 callers.

**Fix.** At the two sources, and not in each loop. `net/grpc_cancelling.py` counts a call's own cancellations, and lets any other through. A server's own calls end as before: letting grpclib's cancellation of a handler through left each ended stream in a cycle. It replaces a narrower patch for Python 3.11.2. `system/timeouts.py` has `within`, on `asyncio.timeout`.

**Test.** `tests/wire/test_lost_cancellations.py`.

**Cost.** Four methods of a private class of grpclib are replaced, so a new release of it needs a look.

**Found by.** A model that wrote none of the code.
