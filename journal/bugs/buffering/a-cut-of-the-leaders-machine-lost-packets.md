# A cut of only the leader's machine lost packets

**Seen.** The leader's machine, with its controller, was cut off from the nodes for 20 s. No link between nodes was cut, and no node died.
46 packets of four streams were lost within 0.3 s, all to or from one rack, and were counted as `switch_failure`. That was once in 18 such
cuts, on full cores, at 1ea91db3. They were lost as another controller first configured that rack's pod, whose nodes the leader had taken for down.

**Cause.** A deployment was deleted while none of its nodes was in reach, so no node heard of the commit, and the leader closed the generation without them.
Each switch's first config then removed routes that were still open. A node that does so ends its sessions, so that the tags can be reused, and the other
tenants' packets on those links are lost.

That run's record is gone, so it is not proven that this was its cause. Its tenants did delete deployments, and the moment, the reason and the several streams all match.
The earlier search in the simulator, of 231 cuts, found nothing. With edits and deletions during the cut, and nodes that return one by one, 3 of about 700 seeds lost packets, each by this cause.

**Fix.** A switch that was out of reach when a generation was closed keeps it, and closes it in order. It did so before only for a deployment that still served with the same banks.
It still removes the generation if newer routes with other banks run on that switch. No seed has reached that case with the old routes open.

**Test.** `test_a_deletion_while_no_node_is_in_reach_costs_another_tenant_no_packet`, and `python -m tests.simulator --unheard`.

**Found by.** The promise check.
