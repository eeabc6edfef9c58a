# Busy leaders deposed each other

**How it showed.** 600 tenants deployed on 1,200 switches, 60 at a time, with no fault. From about the 480th on, the lead changed hands 4 and 7 times in two runs,
and one request had no final answer after 600 s. Steps took 2 to 24 s. `routers failed` was logged thousands of times, without its exception.

The first cause comes from a profile. The last showed on a small cluster whose orchestrators were starved. The others were found by reading.

| cause | fix |
|---|---|
| A step, all waiting decisions, or all nodes' configs ran in one call on the thread that writes the heartbeat. | [Time slices](../../decisions/the-reconciler-works-in-time-slices.md). |
| One claim could detour every deployment, and one save had to decide every waiting request. | A claim detours at most 128, unless one switch has more. A save takes the decisions of one second, and the rest can time out. |
| The routers' 5 s included the wait in their queue. A large wave timed out, and was routed again by dozens of the leader's threads, all wanting the GIL. | Orders queue with no limit, and a repair overtakes them. The limit is for eight jobs. Two threads at most route in the leader. |
| Ordered routes were forgotten after 2 s, even if the rest of their wave had not come, or no step had begun since. | They are kept until a step could have used them. |
| A search that met a bug in a worker was run again on the event loop, to get its exception. | The exception is the job's answer. |
| A call to etcd timed out after 0.4 s, even if the event loop had been too busy to read the answer. | Time by which the loop runs late does not count. |

**Test.** `tests/rollout/test_time_slices.py`, `tests/control/test_busy_leader.py` and `tests/store/test_busy_clients.py`.
While 4 and 24 deployments detour, the longest call of the reconciler made 3,181 and 26,568 function calls. It now makes 3,364 and 3,531. The run with 600 tenants has not been repeated.

**What that left.** On 72 switches, with 30 tenants deploying and each orchestrator held to under 2% of a core, the leader kept its term through steps of 5.6 and 6.2 s.
It lost the term after 104 s, and none of the 30 had gone live. See [a starved leader was deposed](a-starved-leader-was-deposed.md).

**Cost.** By design, and not measured: a long step takes a fifth longer, and twice as long or more beside many readers. A deployment may detour once for each portion of a large wave.

**Found by.** A model that wrote none of the code.
