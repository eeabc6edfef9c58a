# Where the time goes among 600 tenants

The question: how far is one planner from its goals on `crowd` (600 tenants on 1,200 switches), `throng` and `giant`, and what holds it back?
Five cores cannot say, since `crowd`'s idle nodes take four of them.

All figures are from 32 virtual EPYC cores that did nothing else, with seed 2, one orchestrator and **no traffic**. Each is **one run**, with a profiler that sampled the leader's thread every 2 ms.
The code is that of [One planner among 600 tenants](../decisions/one-planner-among-600-tenants.md), before edits were placed in place on crowded fabrics.

## Against the goals

| | measured | goal | the leader's thread | what holds it back |
|---|---|---|---|---|
| `crowd`, first deployments | 35.3 and 38.9 s | | 57 and 63 ms each | The thread. |
| `crowd`, 300 edits at 15 a second | 237 live after 56 s | 30 a second, p99 3 s | 46.9 s of 56 | The thread. |
| `crowd`, a drain of 80 | 20.5 s | 3 s | full | The thread: 184 generations came before the grant. |
| `throng`, first deployments | 467 of 600 acknowledged after 110 s | 90 s | a third | Only eight were placed at a time, and 21 cores were idle. |
| `kestrel`, 60 first deployments | 12.6 s | 6 s | | 218 core-s, of which the workers had 108, the switches 40 and the loader 31. |
| `kestrel`, 60 edits at once | 5.5 s | 2.5 s | full, 92 ms each | The thread. The machine spent 108 core-s. |
| `kestrel`, a drain of 80 | 5.0 s | | full | The thread. |
| `giant`, first deployments | about 65 s | | 53 s | The thread. The run ended before its edits and its drain. |
| `crowd`, idle | 3.3 cores | nothing | 21% | |

## `crowd`'s cores

| core-s | first deployments | the drain |
|---|---|---|
| workers | 132 | 24 |
| switches | 113 | 110 |
| racks | 35 | 25 |
| controllers | 34 | 17 |
| the leader | 32 | 20 |
| the loader | 22 | |
| the store | 17 | 23 |
| all | 385 | 218 |

## What a first deployment on `crowd` waits for

| phase, ms | p50 | p99 |
|---|---|---|
| read | 180 | 328 |
| split | 165 | 1,727 |
| place | 888 | 2,182 |
| drain | 95 | 199 |
| reprogram, which is mostly the wait for the others, so that each switch is loaded once | 16,223 | 17,115 |
| install | 411 | 581 |
| flip | 386 | 581 |

## The leader's thread on `crowd`

The rest is in pieces of under 3.5% each.

| share of the samples | the drain | 15 edits a second |
|---|---|---|
| steps | 51% | 34% |
| ... of which | rolling out 22%, finding riders 10%, advancing generations 7%, taking events in 5% | asking who needs routes 10% |
| admission, of moves or of edits | 4% | 8%, and 5% for a walk that has gone since |
| reports | 8% | 6% |
| HTTP | 4% | 8% |
| configs | 3% | |

## What follows

- **One planner does not reach these goals by trimming.** They need 33 ms an edit or less. It takes 57 ms for a first deployment and 92 for an edit in a burst, and the profile is flat.
  Either fewer generations are made, or their work leaves the thread.
- **Whole configs and frequent reports are not the leader's problem.** Together they are about a tenth of the thread. So configs as differences and rarer reports were not built.
  They would save the nodes' time: switches and racks had 135 of the drain's 218 core-s.
- **A queue by class, tenant and age was not built.** A busy editor's own edits wait for each other's flips, which no order mends. Its effect on quiet tenants was not measured apart.
- **I guessed that `throng` needs only a larger `Policy.arrivals_when_crowded`.** A limit that grows with the switches, to about 30 on `crowd`, changed nothing in the model of `crowd` (24.6 s against 24.1).
  On `throng` itself, neither it nor the limit of eight had all 600 live after 280 s, in one run each, and the host stole four cores from its run. So it is only [a patch](../decisions/more-arrivals-at-a-time.patch), against `b860b839`.
