# Two tests failed now and then, since they began too early

**Seen.** Found by CI, on busy cores. The fixture with an owner in its own process timed out, in 4 of 240 tries. The test of a stopped store
on several machines found no disk on one.

**Cause.** The fixture committed a generation once the nodes in the test's process were ready. The owner might not be, and then rightly gave
up the neighbours that it had yet to hear. The other test stopped the cluster once two of its three members ran.

**Fix.** Each waits for what it had taken for granted. No limit or assertion has changed.

**Test.** `owner_apart` in `tests/emulator/node/test_traffic.py`, and `test_a_stopped_cluster_on_several_machines_is_backed_up`.

**Cost.** None.
