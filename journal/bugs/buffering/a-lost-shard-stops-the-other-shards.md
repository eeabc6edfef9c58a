# One lost shard dropped the packets of all the others

**Found by** a model that wrote none of the code, on 0.7.0.

**Seen.** A steered table had three shards, and the fabric no room to rebuild one. Both hosts of one shard were killed. Of 3,000 packets whose trace avoided those switches, none arrived (once 36), in three runs of three. They were counted as `no_path`.

**Cause.** An ECMP path has a leg for every segment, and each steered shard is one. With no path at all, every pair of ports was stranded.

**Fix.** A lost shard's legs are laid to another shard of its fork, and get no entries (`place/routes/lost_shards.py`). The fork's group for it has no hops, so only its packets wait or are dropped. Leases already passed over such a group.
The pairs stay listed as stranded, with the shard named, so the planner is as eager to rebuild it as before. The deployment is `degraded`, and not `down`.

The routes that are left are kept apart, as `partial_routes`, since a later routing would take a whole set's borrowed legs for real ones.

**Test.** `test_the_flows_of_one_steered_shard…` in `tests/rollout/test_open_losses.py`.
