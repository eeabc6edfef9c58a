# What leaves the leader's thread

## The problem

One thread serves the API, holds all rows and makes every change. It takes seven edits a second, and 60 at once take 7 s while most cores idle.
The plan was a small allocator with the one fenced log, and *owner* processes that each run a share of the deployments. Owners were first to take
requests, programs, rows and admission, and generations only later.

## What the thread does

py-spy, on the leader's thread, with etcd, one run each. It samples wall time, so a write that wakes another process is charged for the wait behind that process.
`kestrel` ran on a slow and shared host of 32 cores, and `medium` on four of them.

| share of the samples | `kestrel`: 60 at once | two a second | first deployments | `medium`: four bursts |
|---|---|---|---|---|
| the thread's time for an edit | 142 ms | 340 ms | 110 ms | 360 ms |
| the store's client | 15% | 14% | 13% | 19% |
| workers' messages | 12% | 5% | 11% | 5% |
| the planner's steps | 10% | 18% | 14% | 20% |
| reports | 7% | 7% | 6% | 6% |
| configs | 7% | 5% | 10% | 8% |
| HTTP | 7% | 4% | 4% | 4% |
| admission, with its merge | 8% | 3% | 8% | 1% |
| rows and counts, mostly following generations | 6% | 5% | 4% | 4% |
| the collector | 6% | 7% | 5% | 5% |
| the rest of the reconciler, and encoding records | 5% | 9% | 8% | 10% |
| the event loop, and small items | 17% | 23% | 17% | 18% |

With no edit at all, and 100 packets a second, the thread took 22% of a core. The burst took 164 core-s on the whole machine, so 32 such cores could not end it in 3 s
with a leader that costs nothing.

## The options

| | takes off the thread | why, or why not |
|---|---|---|
| Owners that take requests, programs, rows and admission | 8 to 18%, less what their mirrors cost | Most of admission is the gate, which stays. A status needs the counts, and a write needs each host's progress. So every owner needs a mirror of the state and of the reports, and a place in each step, since no node may hear of a release before its writer has. Not built. |
| Owners that take generations too | most of it | That was the hope. [They were built](owners-of-deployments.md) without reports, counts, configs and claims, and took 10 to 22%. |
| The whole term in a process: fence, log and blobs | 13 to 19% | The heartbeat would no longer show that the leader lives. The store's room and the blobs in use would have to be mirrored. |
| **etcd's client in a proxy process** | about two thirds of that | The fence, the heartbeat and the log stay where they are. A lost proxy is an unknown outcome, which the fence was built for. |

So the thread is first divided by function, into helpers that keep nothing. Killing or pausing one costs time, and moves no invariant.

## The proxy

`python -m benchmarks.control.store_thread`, three members with TLS, two runs. The busy loop works in slices of 25 ms.

| | the thread's time, ms | on an idle loop, ms | on a busy loop, ms |
|---|---|---|---|
| confirming the term, as each request does | 1.6 and 4.5, now 0.3 and 0.7 | 2.4 and 5.4, now 3.5 and 7.1 | 206, now 127 |
| a commit | 1.3, now 0.5 | 3.1, now 4.0 | 134, now 133 |
| an edit's blobs | 6.5, now 2.2 | 14, now 17 | 495, now 415 |

In the bursts the client's share of the samples fell from 19% to 11%. What is left is mostly the wait behind the proxy that a write wakes, on four full cores.
The price is 1 ms on each call of an idle leader, and one more process for each orchestrator. A cluster on SQLite has no proxy.

A proxy that stands still is told from a starved one as a worker is: by the kernel's word on whether it is runnable. It is replaced after 0.8 s, well within
the 3.5 s after which the leader would be.

Pausing the proxy of a running leader found one fault. The health check's `silent_members` had never raised before, so its error ended the term. It now asks the next proxy.

## Admission, once

An edit used to be admitted twice. The shell took a turn, looked for an earlier answer, checked the base version and merged the entries. Then the reconciler did
the first three again, and an error of its own restarted the shell's part, which the simulator never ran. Now the merge is a job of the one procedure.

The merge runs in the request's own task and not in one of the leader's. It needs the caller's token, and a deadline must not cut it off while it holds a
deployment's writes. It costs an edit one more round of the reconciler.

## A neighbour beside five million rows

`python -m benchmarks.writes.large_tables --rows 5000000 --only file`, on four shared cores, one run each. The neighbour edits its entries five times a second, in 0.1 s each.
Its worst edit beside the first version took 4.0 s, and now takes 1.0 s. That second is the outage of a switch that the neighbour runs on, and that the large version is placed on too.

| the cause | now |
|---|---|
| A switch takes one write at a time, and a bank of a million rows took 3.8 s. | The controller has a large bank prepared beside its writes, and leaves the routes that need it out of them until then (`control/domain/holdings.py`). |
| Pickling a job with its rows copied them three times, and stalled the leader for 0.1 to 0.3 s each time. | They go between the object and the shared memory directly, and from 8 MiB in a thread. |
| A bank went to its controller as one message, which stalled the leader for 0.1 s and held up that controller's configs. | It goes in pieces of 1 MiB. |

The last two were not measured apart. Routes that give the switch a part in a register are never left out: the leader takes a node that is past a generation's revision, and lacks
its cells, to have lost them. So a large table in a segment with a register still holds up its switch. So does opening five million rows in the leader, for up to 0.4 s at a time, when a dictionary grows.

## The collector, and walks in the shell

Among 200 tenants on 224 switches, on four cores.

| change | measure | before | after |
|---|---|---|---|
| Young objects are scanned only as samples, while scans find no cycles (`control/collecting.py`) | the collector's share in a stream; in a burst | 8.0%; 7.8% | 0.8%; 0.8% |
| A sweep of blobs asks an index, and no longer searches all bases for each blob | one sweep among 6,000 versions, every 3 s, without a cluster | 50 ms | 13 ms |
| Reports that arrive together share one read, and one `stat` of the keyring | not measured alone; the `stat` was 1.1% on `kestrel` | | |

With young collections off, a full collection every 5 s through 200 first deployments and a stream of edits found no unreachable object at all after the start.
Errors and streams may still make cycles, so the samples stay. A cycle that outlived 50 ms always had to wait for a full collection.

## Not built

- **Configs derived by the controllers.** They are 5 to 13% of the thread. But each of 17 controllers would decode every routing that touches its nodes, on a machine whose cores are the next limit.
- **One process that derives all configs.** It would gain perhaps 8%, and put a process and a decoding on the way of every flip. Owners derive their own shares anyway.
- **Workers at a lower priority than the leader.** On four full cores the leader waits for a core nearly as long as it works, often behind a process that its write has just woken.
  With placers and routers four steps nicer it still waited 9.7 s for 11.8 s of work. Other load spoilt the runs to compare that with.

## Wrong guesses

- The model's row "I/O off the thread" assumed that two thirds of the thread would go. The store, HTTP and workers' messages are a third at most.
- A neighbour's edit takes 4 s beside a tenant that loads five million rows, and that was put down to the leader. Its longest stall was 0.4 s. The edit was acknowledged
  at once, and then waited 3.8 s for a switch that it shares with one of the large tables.
