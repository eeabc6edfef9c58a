# A node's weight follows the time that it takes

**Problem.** With rings and native outboxes, `kestrel` at 3 Mpps took 20.5 of 32 cores and still lost 2.5% through edits and a drain. All but 391 of 3.8 million lost packets were the largest tenant's.
No thread took more than 0.26 of a core, but that tenant's threads waited for a core as long as they ran.

The scheduler shares a core equally among the threads that want it. A light node needs less than its share, and gets all of that. So when a drain takes the spare cores for a few seconds,
the whole shortage falls on the heaviest chain of switches. Spread over all tenants it would be a second of delay. On one tenant it is seven times that, and its queues and holds overflow.

## Options

3 Mpps for 36 s with 12 edits and a drain, on 32 cores whose idle time other work took. One run each.

| | lost | delay at p99 | slowest edit |
|---|---|---|---|
| equal weights | 8.05 million | 7.1 s | 3.5 s |
| four steps of niceness for a node that is behind ([patch](weighing-nodes.patch) to `afdedec8`) | 2.15 million | 3.5 s | 13.2 s |
| **up to eight steps, in proportion to the time that it takes**, chosen | 0.08 million | 1.8 s | 2.7 s |

The last run also had ports take trains after 0.11 s instead of 0.21, and it weighed only the datapath's thread. The whole process now counts, since segments run on Python's thread while a hold is released.
A weight that waits for a backlog comes too late, and gives a switch with twice the load no more.

Hosts had to move ahead too, from -5 to -11. With nodes at -8 the generator starved on four cores, sent less than it should, and overflowed its own sockets.

## Without the privilege

A thread may only raise its niceness, so all nodes keep equal weights. Starting every node nicer does not help, since none could come back. A datapath could start a new thread whenever
it needs more weight, because a thread inherits its creator's. That was not built: Python's thread would then always have the greatest weight, in light nodes too.
