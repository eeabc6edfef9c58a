# A reset was taken for death

**How it showed.** A firewall answered with resets while the rack behind it ran on. A deployment there was deleted, another moved
onto its VNIs and was called live, and 100 of 100 packets met the deleted program.

**Cause.** A refused connection counted as proof that the node had no process. And a VNI was free once its last user's routes had
closed on the nodes in reach.

**Fix.** A node is dead only if its supervisor's process probe says so, with the cluster's secret, in answer to a question asked
after the last session ended. `live_version` waits while an endpoint may still give one of its VNIs to the last user.

**Test.** `test_a_node_counts_as_dead_only_if_its_supervisor_says_that_it_is` in `tests/control/domain/test_takeover.py`, and
`test_a_version_is_not_live_while_a_rack_may_give_its_vni_to_the_last_user` in `tests/rollout/test_partitions.py`.

**Cost.** A machine that has lost its supervisor or its power is silent, and never known to be dead.

**Found by.** The independent review of partitions in 0.3.0.
