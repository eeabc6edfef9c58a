# A capture said that dropped packets had left, and a second capture missed its packets

**Found by** a model that wrote none of the code.

**Seen.** With the egress rack down, all of some 415 packets "left by port 2", and none arrived. A capture beside another began 10 s late, and had none of its 300 packets.

**Cause.** The last segment's output was taken for a departure. A switch keeps one sample of a deployment, so requests took turns, with no limit on the wait. That also held guarded edits up.

**Fix.** Endpoints sample what they deliver, and a frame has left only if one saw it. Whoever reads a node's sample hands it to every request that wants it (`control/inspection/taps.py`), so the lock is gone.

**Wrong guess.** Asking the last segment's switch whether it has a path finds nothing: it has a hop towards the rack, and a later switch drops the packet. `no_path` comes from the generation's absent endpoints.

**Tests.** `tests/api/test_own_traffic.py`.

**Cost.** While it is sampled, an endpoint delivers the deployment's packets one by one, and hashes each. Otherwise the loop tests one more flag for each run of packets. Not timed.
