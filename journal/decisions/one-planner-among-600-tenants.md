# One planner among 600 tenants

## The problem

Thirty edits a second leave the leader's thread 33 ms for each. Nobody had run `crowd` (600 small tenants on 1,200 switches) since bystanders began to ride outages out.
With no edit at all and 100 packets a second, its leader took 43% of a core. The aim was that an edit costs the thread what it changes, and an idle fabric nothing.

**Method.** A timer on the thread's own processor clock sampled its stack every 2 ms, so waiting for a core does not count. The real `crowd` ran on five cores of a busy Xeon, which its
idle nodes nearly fill, so those runs give shares and no times to live. Times to live are from *the model*: `benchmarks.creep` with the real builds of a quarter of `crowd`
(160 tenants on 320 switches, no busy editors), 200 edits at eight a second, which is as dense as 30 a second on the whole. Its leader's time can be multiplied. Each figure is one run,
and processor times differ by a quarter from run to run.

## Where an edit is placed

Even with a leader that costs nothing, an edit took 2.1 generations. `crowd` has no idle switch, so each reprogramming has about three riders. A deployment that is in the middle of a flip,
or already rides out another outage, can seldom ride. It gets a detour, and five seconds later a way back, and during both it cannot ride the next outage either.
The placer knew only which switches must wait for each other.

| the placer keeps off the switches of | generations for an edit | p50; p99, s |
|---|---|---|
| nobody | 2.1 | 1.31; 3.27 |
| deployments that are changing their routes | 1.7 | 1.34; 2.98 |
| **those, and the riders of every switch that is loading or soon will be** (`Occupancy.disturbed`) | 1.2 | 1.32; 1.40 |

That is with a free leader. With its time doubled the last row had 2.1 generations again, and a p99 of 17 s: a slow leader keeps more deployments disturbed, until no switch is left that is not.
So the gain holds below the thread's limit, and the limit is sharp.

**[Edits in place](edits-in-place.md) undid that**, since they began whenever few switches were idle. `crowd` has none idle, but half of its SRAM is free, and an edit that must stay on its own hosts cannot choose
undisturbed ones. So they now begin only once 60% of some resource is taken as well. That lies between `crowd`'s 50% and the 80% of the full workloads. Nothing between was measured.

| | generations for an edit, free leader | with the leader's own time | p50; p99 then, s |
|---|---|---|---|
| in place whenever few switches are idle | 2.9 to 3.3 | 2.5 and 2.7 | 1.58; 3.76, and 1.97; 7.29 |
| the same, with disturbed switches eight times as dear | 1.4 | | |
| **in place only if room is short too** (`Site.is_short_of_room`) | 1.3 | 1.2 | 1.43; 1.85 |

The second row lost because it would also push edits off their own hosts on a fabric that is really full.

## What the thread no longer does

The shares are of the thread before the change, on the real `crowd` unless they say otherwise. The gains were not timed one by one.

| what it did | share | now |
|---|---|---|
| For each report of a rack, it added up all nodes of each of the rack's generations. | 9% when idle | Only the nodes where packets have left, from an index, and the rack's neighbours. |
| It looked at 64 settled deployments in each tick. | about 17% when idle | 12, and 64 only while something waits for room or the fabric is changing. |
| The writer looked at all deployments five times a second. | 6% when idle | At those in use, and eight others. |
| It asked every changing deployment for its lagging generations, in each turn. | 5% in first deployments | Only those that have been followed or saved since. |
| It looked through all deployments for copies to spread, in each tick. | 4% when idle | An index of exposed generations. |
| A better split that stood back counted all flips again in each round. | 5% at 15 edits a second | An index. |
| One status added up the counts of all tenants, four times a second. | 3% in a stream | The counts of the deployment that is shown. |
| It took a snapshot of all tables round each look at a deployment. | 3 to 4% | Not round a block that only reads. |
| A derived table was copied though nothing in it had changed, and copied again as its own snapshot. | 3 to 7% in all copying | Derived tables are sealed, and are their own snapshots. |
| A claim found all riders, only to learn that its switches are few enough. | 4% in a stream, quarter size | Only if they might not be. |
| A generation's routes were encoded again at each stage and each step of a ride. | 2% | The worker's encoding is stored as it is. |
| A client that waits for a version went through FastAPI once a second. | 4% in a stream | The short cut of other polls. |

On 32 EPYC cores, `crowd`'s first deployments took 45.3 s before these changes, and 35.3 and 38.9 s after. The thread spent 76 ms on each, and now 57 and 63. [Where the rest goes](../runs/where-the-time-goes-among-600-tenants.md).

## Wrong guesses

- **That faster cores would close the gap.** The EPYC's thread was hardly faster than the busy Xeon's.
- **That there was a hot spot.** After these changes no function has more than 4% of the samples. Building dataclasses has the most.
- **That five cores could show `crowd`'s latency.** Its idle nodes, controllers and store took four of them.
- **That seeking a drain's riders less often would shorten it.** That search is a tenth of the thread. The model's drain of the whole `crowd` took 35 s with it and 38 s without, which is within the noise, so it was dropped.
  What matters more is whether one switch misses the claim of the others. In a run that was traced, 79 were granted together, and the last came 14 s later. Meanwhile about 175 riders got fresh routes.
  With another leader's history no such generations came first, and the drain took 10 s. Why that switch was late is not known.
