# One loss after a store member's move left no leader

**Seen.** etcd had a quorum, and the API gave 503 for good.

**Cause.** Orchestrators knew the member's old address, and restarted only by a leader's order.

**Fix.** After 5 s with no leader, a supervisor restarts its orchestrators of an old layout.

**Test.** `tests/cluster/test_added_nodes.py`.

**Cost.** None.

**Found by.** A model that wrote none of the code.
