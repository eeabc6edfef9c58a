# When a node wakes up

Hops no longer rest: see [datapath.md](datapath.md). This is why they did.

**Problem.** A hop may add 0.5 ms at light load, and the same processes must carry 1 Mpps over 13 hops.
A wake-up costs 100 to 250 µs, and a packet in a batch about 0.6 µs. So the question is how long a node
rests after a wake-up, while a batch forms in its sockets.

`benchmarks/packets/links.py` forwards 256-byte packets along random walks, and runs no segments. The machine was
shared in every run, often heavily, so trust the cores more than the delays.

## A fixed rest

375 nodes, 782 busy links, 250,000 packets a second:

| rest | cores | median hop |
|---|---|---|
| 10 ms | 7.7 | 5.6 ms |
| 25 ms | 5.8 | 13.7 ms |
| 40 ms | 4.4 | 21.8 ms |

No fixed rest meets both targets. Nor can a node go by its own rate: 1,000 packets a second is light load
for one flow on an idle machine, and also what a quiet switch sees at 1 Mpps. It has to look at the machine.

## What to look at

**Its own wait for a core** (0d74710): double the rest while the mean wait is over 0.5 ms. It backs off only
once the machine is full. 100,000 packets a second took 13.8 cores, at 0.12 ms a hop. Worse, the solvers run
at low priority, so a node never waits for them, and never makes room for them.

**The machine's idle time**, chosen: no rest below a quarter busy, rising as a square to 25 ms at 85%. The
wait is kept as a second signal, for containers that see idle cores which they may not use. With other work
filling the machine, the same 100,000 packets a second took 4.4 cores, at 13 ms a hop.

At first any node with 20 wake-ups a second rested. On quiet links that saved nothing (3.87 cores against
3.82) and made a hop 11 ms instead of 0.36, since each rest ends in one more wake-up that finds nothing.
Now a node begins to rest only where a rest would merge two wake-ups.

A rest also shrinks once a node's batches pass 256 KB: see [line-rate.md](../runs/line-rate.md).

At full size, 1,254 nodes and 3,090 busy links:

| policy | offered | lost | cores | hop, median and p99 |
|---|---|---|---|---|
| own wait | 1 Mpps | 0 | 18.0 | 13 ms, 26 ms |
| idle time, two runs | 1 Mpps | 0 | 20.9, 23.7 | 12 to 14 ms, 18 to 27 ms |
| no rest, two runs | 1 Mpps | 0, and 16,928 | 21.2, 17.0 | 4 ms, 35 ms; 71 ms, 259 ms |
| idle time | 3 Mpps | half | 24.0 | 191 ms, 260 ms |

So at 1 Mpps these runs do not separate the policies: each took what other work left, and a full machine
makes batches by itself. "Lost" is whatever had not arrived 3 s after the last packet was sent. Runs beside
heavier work lost packets with a fixed 25 ms (173,960) and with the chosen policy (691,876, through the false
fence in [slow-or-dead.md](slow-or-dead.md)).

## Where the time goes

With 25 ms rests: 41% interpreter, 32% kernel, 17% libc (mostly copying), 5% event loop, 4% native loop. The
profile is flat, because a process that wakes forty times a second always starts cold. `writev` in place
of joining a batch to its header saved 1% side by side (3.09 and 3.18 cores against 3.11 and 3.23), and was
not kept.

## Capacity, when batches come late

A bucket as deep as a real queue would drop the burst of any process that ran 50 ms late. The bucket here
keeps 1 s of unused capacity, with a 50 ms queue behind it: the lull before a burst pays for it. So an overload
shorter than the credit goes unseen. `Node(catch_up_s=...)` narrows that for experiments on queueing.
