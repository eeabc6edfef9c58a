# A planned stop or a restore forgot what served

**Seen.** After a stop or a restore, one absent rack kept all of a deployment's flows down. A deployment that was paused or
edited meanwhile stayed dark. A second deployment got the VNI of a paused one. `--wait` returned while nothing served. The
status said `live_version` 1 throughout.

**Cause.** The stop cleared `Deployment.serving`, so each came back as a first version, which may strand no flow. A paused
one's release was kept in `interim`, which a pause or an edit clears, and which the check of VNIs ignored.

**Fix.** `serving` now stays, and `is_starting` says that its routes are gone. So room, VNIs and pauses work as they do at
any other time. It gets routes as soon as it has its copies, stranded flows or not. The status has `serving`, and waits look
at that too. The migration to schema 4 gives a stopped store its `serving` back.

The simulator's `--stops` then found routes that overloaded a link at the start. So they now wait for a switch that is being
loaded, and for up to 8 s for one that is late. The room of a way round drained switches is reserved across the stop.
At first they also waited, if any flow was stranded, until no switch at all was being loaded. The promise check then saw a deployment with
a drained rack stay dark for 14 s beside others' edits. Stranded flows now make it wait for one wave of its own switches at most.

**Test.** `tests/rollout/test_stops.py`, and `test_a_wait_does_not_end_while_a_stop…` in `tests/api/test_client.py`.

**Cost.** A rollout that a stop interrupts holds room for both releases until it ends, as it does with no stop. A restore
needs a fabric that has the parts of both.

**Found by.** The independent review of the promises in 0.3.0.
