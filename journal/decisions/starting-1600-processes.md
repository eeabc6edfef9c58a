# Starting 1,600 processes

**The problem.** Kestrel is 1,200 switches and 420 endpoints, each a process. They must be up in well under 30 s, come
back one at a time on the same addresses, and never be left behind.

What one node costs before it does anything, with Kestrel's fabric loaded (one run, on a shared machine):

| | CPU | private memory |
|---|---|---|
| a fresh interpreter | 415 ms | 42 MB |
| a fork, after its first full collection | 1.4 ms | 26 MB |
| a fork of a parent that called `gc.freeze()` | 1.2 ms | 1.8 MB |

Fresh interpreters would take 11 core-minutes and 68 GB. A plain fork saves little memory, because a
collection writes to the header of every object. We keep the last row.

The parent is a process of its own, the nursery. The supervisor has an event loop and threads, and is not safe to fork.
The split also solves clean-up: the nursery sees its pipe close however the supervisor ends, and kills each child's
process group, paused ones and solvers included.

With everything running (`benchmarks/control/startup.py`, one run each, under a load of 60 to 70 on 32 cores):

| | SQLite, one orchestrator | etcd, three |
|---|---|---|
| until a leader has heard of every node | 6.4 s | 6.3 s |
| a switch's memory, shared pages in proportion | 9.9 MB | 9.8 MB |
| 80 times `tasuki node start`, 16 at once | 1.9 s | 1.6 s |
| until all have stopped | 1.7 s | 3.3 s |

**Ports.** Letting the kernel choose gives ephemeral ports, and while a node is dead any outgoing connection may take its
port. A loopback address for each cluster would be simplest, but the fixed interface shows 127.0.0.1. So clusters claim blocks of
ports below the ephemeral range, by binding an abstract socket that is named after the block. There is no lock file to go
stale.

**Growing.** Nodes take on new links in place, on SIGHUP. The control plane is simply restarted with the larger fabric.
It must survive that at any moment anyway, and it spares the planner a topology that changes under it. The price is an API
that is away for a few seconds.
