# Open: one lost shard drops the packets of all the others

**Found by** a model that wrote none of the code, on 0.7.0.

**Seen.** A steered table had three shards, and the fabric no room to rebuild one. Both hosts of one shard were killed. Of 3,000 packets whose trace avoided those switches, none arrived (once 36), in three runs of three. They were counted as `no_path`.

**Cause,** by reading. A route must have every segment, and each steered shard is one. So the leader strands all pairs of ports (`place/routes/reasons.py`).

**Test.** `test_the_flows_of_one_steered_shard…` in `tests/rollout/test_open_losses.py`, which is expected to fail.

No fix has been tried. One needs routes that drop only at the fork to the lost shard.
