# A second crash voided the digests that the first had spared

**Seen.** Found by a model that wrote none of the code. A switch crashed twice while the leader was paused. None of 50 digests arrived, and 3 were counted as lost.

**Cause.** The leader keeps recovered queues only if they come from the process that it last heard. The log named only the latest one.

**Fix.** The log names the last 32 processes that have had its queues.

**Test.** `tests/emulator/node/test_queue_log.py` and `tests/rollout/test_recovered_queues.py`.
