# `giant` on one machine

`python -m benchmarks.control.memory giant --edits 6 --drain random`, at seed 80112, once, on 32 EPYC cores with 128 GB and nothing stolen. It has etcd, three orchestrators and 2,000 packets a second.
The code had [the shared heap](../decisions/sharing-pages-again.md), without the last two rows of its gains. No packet was lost or wrong, of 84,332. 0.7.0 [ran out of memory](results-of-0.7.0.md#four-more-runs).
[A second run](#a-second-run-beside-the-old-code) has later code, the old code beside it, and the leader's profile.

## Memory

| proportional set size, MB each | count | up, after 31 s | 240 live, 50 s later | after the drain |
|---|---|---|---|---|
| switches | 5,000 | 4.5 | 6.3 | 6.9 |
| racks, which at first had yet to give pages back | 2,000 | 8.7 | 5.2 | 5.5 |
| controllers | 70 | 57 | 66 | 67 |
| orchestrators | 3 | 278 | 586 | 644 |
| their workers | 95 | 35 | 102 | 116 |
| loaders | 33 | | 36 | 39 |
| store | 3 | 43 | 247 | 281 |
| **the whole machine, GB; its peak so far** | | 53.3; 57.3 | 65.5; 67.8 | 71.8; **73.7** |

The whole includes 4.5 GB of page tables, slabs and kernel stacks, and the benchmark's own client. The target was 80 GB.

## The drain of 333 switches: 26.2 s, against a target of 15

| | |
|---|---|
| the limit | 1 s, a reprogramming. With the leader's present cost on nodes that obey at once, 7 to 12 s. |
| work | 188 generations, of which 97 were moves, and 138 reprogrammings |
| reprogrammings began: half; the last | 7.6 s; 11.3 s |
| from laying a generation to its commit; from then until the last has closed | 1.4 to 2.2 s; 1.4 to 2.2 s, at the median of each kind |
| generations laid in each of the first seconds | 0, 11, 0, 10, 0, 13, 0, 16, 0, 0, 0, 4 |
| processor time | orchestrators **25.1 s**, their workers 64, store 13, controllers 57, switches 326, racks 94, loaders 24 |

**The leader's thread stands in the way.** The orchestrators used one core throughout, of which the two that do not lead do next to nothing. That is 133 ms for each generation, and nine cores were idle.
Generations were laid in bursts 2 s apart, and each phase took about one such round, so they waited for the leader and not for nodes.

The cluster of `benchmarks.creep.scale` on the same topology takes 11.6 s, all of it the leader's, with a profile in which no function has a tenth.
**A wrong guess** was that the other 14 s are the reports of counts, which each node with traffic sends every 2 s. With such reports from 2,324 nodes added, they took 0.14 of the leader's thread at rest, and the drain no longer.
What that cluster lacks is the leader's shell: 70 connections to controllers, the store, the collector, and 23 busy cores beside it. On a real `kestrel` with 30 tenants no part of that shell had over a tenth of the leader either.

## At rest

With all 240 live and no traffic: switches 2.6 cores, racks 1.9, controllers 1.0, store 0.4 and orchestrators 0.5, or 20% of the machine.

| what wakes an idle node | how often | now |
|---|---|---|
| its controller's keepalive | twice a second | It stays, since a paused node must be noticed in 1.5 s. It runs less Python. |
| a look for rotated secrets | every 2 s | Only once the node has had a session. |
| a rack's report, which bounds what its death can hide | every 2 s, if it has a port | It stays. |
| probes between a register's members | in the datapath, a fifth of all on `medium` | They stay. |

The first two took an unused node of `small` from 373 to 277 µs a second, in one run of each side by side. That came after the run above.
About 40% of the samples are the kernel's, for the wake-up itself. An echo in C would save about as much again, and was not built: it would have to show that Python still turns.

## A second run, beside the old code

The same command at seed 80113, once each. The new code also had later changes to the leader and to placement, and this seed needs fewer generations, so the two drains say nothing of any one change.

| | b093a66b | new |
|---|---|---|
| up after | 71 s | 30 s |
| then a switch; a rack; a controller, MB | 13.3; 13.5; 86.5 | 5.3; 10.4; 56.2 |
| then the machine, GB | 109.1 | 61.1 |
| 240 first versions | given up with 122.6 GB in use | 54 s, and 66.5 GB |
| the peak, with the drain | | **73.9 GB** |
| the drain of 333 | | **18.3 s**: 155 generations, 112 reprogrammings, and no packet lost or wrong of 70,669 |
| at rest: switches; racks; controllers, cores | | 2.5; 1.7; 1.0 |

The leader's main thread was busy for all of the drain, at about 120 ms a generation. Its 1,950 samples have no large part:

| | share |
|---|---|
| reports: reading, decoding, observing, snapshots and tallies | 23% |
| the planner's steps, without tallies | 15% |
| the event loop, and libraries' own frames | 11% |
| HTTP, most of it the benchmark's reads of switches and metrics just before and after the drain | 9% |
| placing moves: the gate, twice | 8% |
| configs | 6% |
| jobs to workers | 4% |
| saves; the collector | 3%; 2% |

So reports are the largest part after all, though far from the whole gap. To reach 15 s the leader must do about a fifth less, and controllers that add up their nodes' counts are where we would begin.
