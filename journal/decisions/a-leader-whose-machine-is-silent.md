# Replace a leader sooner if its whole machine is silent

When the leader's machine was cut off, the edits under way took 16 s. We guessed that the successor was cold. But followers already keep splitters and placers, and by the code most of the time is spent in waits:

| wait | before | now |
|---|---|---|
| until another orchestrator bids | 3.5 s, as for a leader that is only paused or has a slow store | 1.5 s, if its kernel takes no connection for 1.2 s. That covers one lost SYN. |
| until a client asks the others | 1 s, and then 2 s for the silent one, in every round | 1.2 s, and then every 0.2 s, side by side |
| the successor's routers | started as its term began | started at the first suspicion |

A wrong guess costs only a change of leader, since a bid fails if the leader has written meanwhile.

`benchmarks.leader_cut small --seed 7`, three cuts with two edits each, one run on four cores of a busy machine. The three changes were not measured apart.

| | seconds from the cut until live |
|---|---|
| cc20fcfd | 8.2, 8.6; 7.0, 8.2; 11.4, 9.8 |
| after | 5.1, 4.8; 3.2, 3.9; 5.9, 4.6 |

The first version timed its probe on the event loop, so a starved follower took a healthy machine for silent. The kernel now does the waiting, in a thread.
Two runs of the benchmark failed before any cut while tests of a higher priority filled its cores. In the one whose logs were kept, etcd answered nothing for 10 s.

**Not built:** followers that follow the ledger, and storing the work done for an edit that is not yet acknowledged. A successor still reads the whole store, and splits and places such an edit again.
In two of the cuts above it acknowledged the first of them 1.2 s after it began to lead.

## On 1,200 switches

`benchmarks.leader_cut` on `kestrel`, with TLS, on 12 cores of a busy machine. The guess was again that followers must keep warm. But a successor led its controllers 0.3 s after it had won, so a warm ledger could save no more than that.
It then waited over 5 s for the nodes' reports.

| | seconds from the cut until both edits were live |
|---|---|
| before | 12.1, 10.4, 11.9 |
| The lost machine's nodes are spread over all other controllers. The first to join had got all of them. | 8.4, 11.8, 9.7 |
| And controllers keep their connections. The planner and the compiler had changed meanwhile too. | 7.9, 6.9, 6.6 |

The rest of that wait was dialling, so **controllers now keep their connections** for the next leader (`control/domain/spares.py`). They keep no state: the stream is reset, and the next begins with a bid and a whole report.
With 168 nodes and TLS on two cores, a successor had heard them all after 1.67, 1.66 and 1.37 s before, and after 0.25, 0.25 and 0.24 s with that. The nodes of lost controllers must still be dialled.

**Not built:** taking submissions before the nodes have reported, which would overlap a split of about 0.6 s with that wait. The checks ahead of the split would first have to be shown to need no report.
