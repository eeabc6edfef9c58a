# A failure beside a wide deployment stalled the leader

**Found by** a model that wrote none of the code.

**How it showed.** A rack of a deployment with 511 ports was paused for a few seconds during an edit. The leader then logged `slow step` for 12 to 22 s at a time, and answered no tenant meanwhile. With two such deployments, packets waited 9.8 s after a pause of at most 2.5 s.
Flows of such deployments had twice been seen to stand still for 25 s until a repair. This makes a repair that late. It is not shown to be why they stopped.

**Cause.** A last segment has a group for each pair of ports. To find where packets are buffered, the leader asked of each group whether its links were dead, and then sorted all groups to rank the places. It did both for each route job.

**Fix.** It asks once for each link, and follows each list of hops once for each node. Places are ranked by the lengths of entries. The results and their order are as before.

**Test.** `tests/rollout/test_many_ports.py`. Another tenant's longest wait for its status fell from 14.0 to 2.2 s, in one run of each.

**Not mended.** A silent rack's stranded pairs are still listed one by one, 196,096 of them here. That holds the leader for 1 to 4 s.

**Later.** They are still listed, but once for each generation, and in time slices. Before, each step went through them again, and so did each read of the status: with 49,152 pairs, 0.35 s a read, and now 0.003 s after a first of 0.6 s.
Writing such an answer out still takes 0.06 s, for 10 MB, since the API has a reason for each pair.
