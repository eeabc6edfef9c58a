# A planned stop overlooked a silent switch's digests

**How it showed.** A switch was paused within 2 s of making 40 digests. `tasuki cluster stop` said that all was saved, and all 40 were lost.

**Cause.** The stop asked only about nodes whose last report had a queue that was not empty. Drains also allow for a queue that has filled since.

**Fix.** The stop asks about every node that has a queue of the deployment, empty or not, unless that node is gone.

**Test.** `tests/rollout/test_stored_queues.py`, `test_a_planned_stop_names_a_silent_switch_that_may_hold_digests`.

**Found by.** A model that wrote none of the code.
