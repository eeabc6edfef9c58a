# A request that was turned down was carried out later, by its first copy

**Seen.** Found by a model that wrote none of the code. During a cut of 1.7 s a client timed out and repeated a `DELETE`, which got 404. It then deployed under that name.
TCP delivered the first copy, and the deployment was gone. A deleted row came back in the same way, over HTTP and P4Runtime.
Reading the other routes showed that a start of a running cluster stored no key either, so its late copy ended a later stop.

**Cause.** A key was stored only together with a change.

**Fix.** [Every final answer binds its key](../../decisions/refusals-bind-their-keys.md). A start always stores its key.
The receipts that have no record in a log are now forgotten by the clock. A new leader used to drop one of those that it inherited each minute, and only when another was added.

**Test.** `tests/api/test_late_copies.py`, `tests/p4runtime/test_late_copies.py`, `tests/rollout/test_stored_refusals.py` and `tests/p4runtime/racing_writes.py`.

**Cost.** A commit for each refusal that has a key, and up to 1 MiB of the store for each caller. A rejected write has a receipt for a minute. The body of an edit is hashed once more.
