# A quick takeover

**Problem.** An edit that was under way when its leader was cut off took 6 to 8 s on `kestrel`. The goal is 3 s, of which the outage takes one. The logs showed a chain of waits, each of which began only as the last one ended.

| wait | before | now |
|---|---|---|
| The bid, after a kill or a pause | 0.3 or 3.5 s from the next poll, which missed the promise by a poll | 0.2 or 3.4 s, and polls of 0.05 s. Heartbeats come every 0.1 s, so a healthy leader is suspected less often than before. |
| The probe of a silent machine | 1.2 s, to outlast the kernel's resending of one SYN | 0.45 s, with three connections in a row. It now takes three lost SYNs, and a silent leader, to be wrong. |
| A read from the etcd member on the lost machine | 0.4 s, and then the probe | side by side with the probe |
| Which controllers are absent | known after 1 s, and not at all after a kill | known at once if refused, and after 0.4 s if silent |
| The client | looked around after 1 s, and at ticks of 0.2 s | after 0.5 s, and acts on each answer as it comes |
| The API | 503 until the first step | A request waits for the winner. A submission is read and split while the nodes report, and placed once they have. |
| The first config of each node | all at once, at about 2 ms of a controller each | at once where a rollout, repair or operation may wait, and otherwise over 3 s |

Safety rests on none of these. A busy or starved leader's kernel still takes a connection, so it has 3.4 s, and its pulses, as before.

`benchmarks.leader_cut` with 120 switches, programs of 250 tables, TLS and etcd, on three cores of a busy machine. One edit in each round. The changes were not measured apart.

| seconds from the fault until live | before | after |
|---|---|---|
| cut off, an edit of entries | 5.1 | 3.8; 3.6 |
| cut off, two edits of tables | 6.0, 6.3 | 3.7, 4.1; 3.2 |
| killed, an edit of entries | 2.5 | 1.5 |

So a kill meets the goal here, and **a cut misses it**. The successor wins 0.7 to 1.1 s after the cut. Its cold splitter takes 0.5 to 1 s on these cores.

**Not built: planning each deployment once its own nodes have reported.** An edit's split now hides the reports of a successor that keeps its controllers, which take 0.4 to 0.6 s here.
They take 1.2 to 1.9 s if a controller was lost too, since its nodes must be dialled. But nearly every deployment has nodes there, and its next placement may be anywhere.
It would also give up the rule that a store which is behind any node changes nothing. Connections that a stand-in opens beforehand would shorten that wait for all, and are the next thing to try.
