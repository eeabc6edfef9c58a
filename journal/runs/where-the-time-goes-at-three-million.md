# Where the time goes at three million packets a second

The question: with `kestrel` at the brief's 3 Mpps, through edits and a drain, what do the 32 cores do, and what does an edit wait for?
Scaled runs have misled us twice, so each table needs all 32 cores of a machine that does nothing else.

Each table is from `python -m benchmarks.packets.line_rate WORKLOAD --store etcd --pps 3000000 --seconds 45 --edits 15 --drain random --breakdown`, on 32 virtual EPYC cores with AVX2.
The drain begins after 15 s. A *machine* here is a node's process, since all 1,620 share one computer.

## The limits, and how they are counted

| | limit | how |
|---|---|---|
| an edit of tables | 1.0 s | A switch takes that long to reprogram. Everything else could overlap it, or take milliseconds. |
| the drain of 80 | 1.0 s | The copies on those switches need one reprogramming elsewhere, side by side. |
| cores | 13 | Segments take 1.78 µs a packet alone on a core, or 5.3 cores. A bare C relay takes 47 ns a hop and 17.6 µs a wake-up, or 1.8 cores for 11.4 hops in batches of 40 ms. Endpoints, the generator, nodes' Python and the control plane add 5.8, as measured. |
| a packet's delay | 20 ms | Half of the batch interval. |

## Before the packet work

Commit 9e182ba7, the best of three runs, in which the host stole under half a core. The other two lost 31% and 48%, with up to 2 and 17 cores stolen.

| | measured | limit |
|---|---|---|
| lost | 25% | 0 |
| cores | 29.0 | 13 |
| an edit: typical; slowest of 14 | 6.5 s; 15.5 s | 1.0 s |
| the drain: half of the switches out; 90%; the last | 12.0 s; 21.4 s; 22.4 s | 1.0 s |
| delay: typical; slowest 1% | 185 ms; 24 s | 20 ms |

| an edit's phase, ms | half | 90% | last |
|---|---|---|---|
| read | 246 | 449 | 484 |
| split | 297 | 433 | 788 |
| place | 226 | 955 | 1,877 |
| drain | 0 | 0 | 110 |
| reprogram | 1,000 | 2,477 | 2,566 |
| install | 1,928 | 5,919 | 9,861 |
| flip | 582 | 1,204 | 1,204 |

| in the 15 s from the drain's start | cores computing | cores in the kernel: sending, receiving and waking | threads waiting for a core |
|---|---|---|---|
| switches' datapaths | 7.2 | 4.5 | 117 |
| endpoints' datapaths | 0.5 | 1.8 | 25 |
| nodes' Python | 7.1 | 1.3 | 85 |
| loaders | 0.5 | 0.2 | 1.5 |
| controllers and the leader | 1.6 | 0.2 | 1.0 |
| generator and checker | 1.0 | 1.2 | 4.9 |

Nothing waited for a disk: under 1% of the time. The leader's workers are not in this table, and took about two cores.

**Why the last were last.** They waited for cores. Over 200 threads were ready to run at any moment, and the longest phase, installing routes, needs a turn of Python on some 45 nodes.
The machine was already behind in the first 5 s, before any edit. From then on, backlogs went through Python and kept it behind. So the work was to give each node less to do when it is behind, and the leader was not the limit.

## On the way

Single runs, as the changes landed. The machines differed, so only the rows of one group compare.

| code | machine | lost | cores | the slowest 1% of packets | what it showed |
|---|---|---|---|---|---|
| the interval from the rate, runs of one tag, paced drains | that of the first table, three runs in turn with it | 31%, 28%, 45% | 28 | 24 to 56 s | **No gain.** A cold start still collapsed, and nothing recovered. |
| and shared rings, native outboxes, batching a surge at once | 6 cores stolen | 31% | 23.5 | 28 s | 34 million packets went through Python at gates, and 10 million in holds. |
| the same, with sockets | the same | 41% | 25.3 | 34 s | |
| and holders that stay native, no doubts of a neighbour that waits for a core, one loader | 5 to 9 cores stolen | 12% | 21.5 | 14 s | It recovers. With 11 stolen it lost 31%, nearly all of the four largest tenants. |
| and riding out | none stolen, other work on the idle cores | 2.5% | 20.5 | 4.2 s | All but 391 packets were the largest tenant's. Its threads waited for a core as long as they ran. |
| and a gentler limiter | none stolen, much other work | 6.4% | 18.4 | 7.1 s | |
| and a higher priority for a node that is behind | the same | 1.8% | 19.1 | 3.5 s | |
| or a priority that follows a node's share of a core | the same | 0.07% | 18.0 | 1.8 s | Chosen. |

A wrong guess: that the batch interval, the largest gain in the prototypes, would show by itself. A saving shows only once a stall no longer feeds itself.

Another: that any machine of 32 virtual cores is a fair judge. Most of those tried had 4 to 11 cores stolen by their hosts, so `--breakdown` now prints that figure.

The generator changed between the last four rows and the runs below. One that was late used to send half a second of one frame size, which is beyond a port's declared bytes. That had cost a few hundred packets a run, as `over_demand`.

## With native backlogs, rings, weights and riding out

Commit c582bb12, three runs each with rings and with sockets, in turn.

| | rings | sockets | limit |
|---|---|---|---|
| lost, of 147 million | 0, 0, 0 | 5.6%, 7.0%, and 49% with 6 cores stolen | 0 |
| cores | 23.4, 21.4, 22.7 | 28.1, 28.0 | 13 |
| the slowest of 14 edits, s | 2.6, 2.5, 3.1 | 3.8, 4.5, 21.6 | 1.0 |
| the drain: half of the switches out, s | 5.3, 5.1, 4.6 | 9.4, 9.4, 19.0 | 1.0 |
| the drain: the last, s | 7.9, 7.0, 9.3 | 12.6, 20.0, 38.0 | 1.0 |
| delay: typical, ms | 39, 39, 39 | 110, 110, 3,527 | 20 |
| delay: slowest 1%, ms | 441, 623, 1,049 | 7,054, 8,389, 33,554 | 20 |

## Five minutes, with 100 edits

Commit 69e498bc, at a fresh seed, with `--seconds 300 --edits 100`. It ran three times, in turn with the 45 s run of 9e182ba7, which lost 18%, 12% and 12% on that machine. The host stole nothing. The drain begins after 100 s.

| | three runs | limit |
|---|---|---|
| lost, of 915 million | 0, 0, 0 | 0 |
| cores | 18.5, 19.7, 17.8 | 13 |
| an edit, typical, s | 1.40, 1.46, 1.43 | 1.0 |
| an edit, slowest of 99, s | 2.5, 3.5, 2.7 | 1.0 |
| the drain: half of the switches out, s | 5.1, 5.0, 5.4 | 1.0 |
| the drain: 90%, s | 5.7, 6.6, 6.7 | 1.0 |
| the drain: the last, s | 6.6, 8.4, 7.9 | 1.0 |
| delay: typical, ms | 33, 33, 33 | 20 |
| delay: slowest 1%, ms | 78, 110, 78 | 20 |

The next two tables are of the worst run, the second.

| the phases of 68 edits of tables, ms | half | 90% | last |
|---|---|---|---|
| read | 107 | 181 | 366 |
| split | 196 | 340 | 438 |
| place | 61 | 143 | 810 |
| drain | 0 | 0 | 41 |
| reprogram | 1,000 | 1,057 | 1,445 |
| install | 70 | 93 | 283 |
| flip | 34 | 69 | 147 |

| in the 100 s from the drain's start | cores computing | cores in the kernel | threads waiting for a core |
|---|---|---|---|
| switches' datapaths | 8.7 | 2.4 | 14.8 |
| endpoints' datapaths | 0.7 | 1.9 | 3.4 |
| nodes' Python | 1.9 | 0.5 | 4.6 |
| the loader | 0.1 | 0.0 | 0.1 |
| controllers, the leader and the store | 1.0 | 0.3 | 0.8 |
| generator and checker | 1.1 | 1.2 | 0.4 |

Nothing waited for a disk. Most of the leader's workers are not in the table.

**Why the last were last.** In each run the slowest edit was one of numbers 33 to 35, which arrive as the drain begins. They took 1.2 to 1.6 s to be acknowledged, against about 0.4 s of reading, splitting and placing for a typical edit.
They probably wait behind the placing of some 40 moves, which was not traced. The drain waits for those moves, which flip six at a time: see [pacing](../decisions/pacing-drains.md).

**What stands in the way now.**

| target | it is | the obstacle |
|---|---|---|
| cores | 1.4 to 1.5 times the limit | Switches' datapaths compute on 8 cores, against 5.3 for segments alone. The one copy at each hop takes 2, near the memory's bandwidth. |
| an edit's p99 of 2 s | 2.5 to 3.5 times the limit | Admission during a drain, and 0.3 to 0.5 s of reading and splitting before any switch can begin. |
| the drain in 5 s | 7 to 8 times the limit | Each move is a flip, and a flip still holds its tenant's packets in Python. A faster pace was not tried at this load. |

Not measured with this code: `--tangled`, a million flows with full tables, rates above 3 million, one tenant alone, failures at this load, and a run without the right to raise priorities.

## The same changes on a quiet fabric

`python -m benchmarks.main_job kestrel --seed 8205 --edits 40 --gap 0.7 --refusals 0 --burst --drain random`, three runs each in turn. This is the project's own `kestrel`, which is harder to split than the one above.
The host stole about a core in the first run of 9e182ba7. No run lost a packet.

| | 9e182ba7 | dee6af97 | target |
|---|---|---|---|
| 60 first deployments, s | 15.1, 10.6, 10.9 | 10.0, 9.6, 10.0 | 6 |
| an edit of tables, typical, s | 1.72, 1.58, 1.63 | 1.70, 1.61, 1.67 | |
| the slowest of 23, s | 2.62, 2.71, 2.65 | 2.43, 2.30, 2.38 | 1.3 |
| generations for each edit | 1.57, 1.45, 1.80 | 1.20, 1.15, 1.15 | |
| 60 edits at once, s | 9.8, 8.7, 9.4 | 8.6, 8.2, 7.9 | 2.5 |
| their core-seconds | 235, 206, 213 | 193, 191, 180 | |
| draining 80 switches, s | 5.1, 3.7, 4.9 | 3.2, 2.7, 2.8 | 2.5 |
| its core-seconds | 79, 61, 71 | 48, 43, 38 | 25 |
| worst bytes, at the end | 11, 11, 11 | 11, 11, 11 | |

A burst takes 6 s of all 32 cores, so a free leader alone could not bring it to 2.5 s. Over a third of that is the workers' splitting and placing. The slowest single edits spend 1 s in the split.

## With leases and windows, on a slower host

Commit 74f2449d, at a fresh seed, with `--seconds 300 --edits 100`. It ran three times, in turn with 30 s runs of b46f004e, whose packet path is nearly that of the five minutes above. **Every run of both lost packets.**
The switches' datapaths computed on 10.4 to 10.8 cores, and on 9.7 to 10.3 with the older code, where the earlier host and seed took 8.7. So the host or the seed is harder by a fifth, and nothing here says which.

| | b46f004e, 30 s | 74f2449d, 300 s | limit |
|---|---|---|---|
| core-seconds that the host stole | 255, 69, 17 | 713, 355, 13 | 0 |
| lost | 10.6%, 8.5%, 1.7% | 4.3%, 2.8%, 0.11% | 0 |
| lost, in millions | 14.2, 10.4, 1.8 | 39.8, 25.6, 1.0 | 0 |
| cores | 25.7, 25.8, 25.4 | 23.7, 24.1, 23.2 | 13 |
| an edit, typical, s | 5.8, 4.3, 2.4 | 1.73, 1.61, 1.48 | 1.0 |
| the slowest, s | 10.7, 16.4, 4.1 | 7.9, 8.5, 5.3 | 1.0 |
| the drain, s | 24.6, 21.0, 16.6 | 11.8, 14.0, 12.2 | 1.0 |
| delay: typical; slowest 1%, ms | 185, 78, 46; 14,108, 16,777, 4,988 | 46, 46, 39; 7,054, 4,194, 623 | 20 |

The two columns differ in length, and each run has one drain. So their shares of loss do not compare, and only the drains do. All of the newer code's loss was `fabric_overload`, and about two thirds of it the largest tenant's.

The quietest run, the third:

| the phases of 74 edits of tables, ms | half | 90% | last |
|---|---|---|---|
| read | 116 | 203 | 288 |
| split | 133 | 264 | 409 |
| place | 76 | 247 | 506 |
| drain | 0 | 18 | 288 |
| reprogram | 1,000 | 1,113 | 1,735 |
| install | 72 | 140 | 1,215 |
| flip | 38 | 67 | 1,764 |

| in the 100 s from the drain's start | cores computing | cores in the kernel | threads waiting for a core |
|---|---|---|---|
| switches' datapaths | 10.4 | 3.0 | 25.2 |
| endpoints' datapaths | 0.8 | 2.1 | 3.0 |
| nodes' Python | 2.3 | 0.5 | 10.2 |
| controllers, the leader and the store | 1.2 | 0.4 | 1.0 |
| generator and checker | 1.2 | 1.3 | 0.5 |

**Why the last were last.** Edits 33 and 34 come with the drain, and are among the three slowest of each run. Their installing and flipping wait for nodes that wait for cores.
With 23 cores in steady use, a drain's 60 core-seconds no longer fit beside the packets. When the packets were lost was not recorded.

So the margin is too thin: a host that is a fifth slower turns none lost into some. These runs had no limit on a drain's generations, and [that made it much worse](../decisions/pacing-drains.md#opening-the-window).
The limit is back. Five minutes have not been run since.

With `--tangled`, for 24 s and still with no limit, 74f2449d lost 5.0%, 18.5% and none, with 73, 65 and 9 core-seconds stolen. In turn with it b46f004e lost 29.6%, 0.01% and 6.2%, with 54, 18 and 31 stolen.

On another host, in three runs of 45 s each, [the lease](../decisions/a-lease-at-the-ingress.md) alone lost none, on 21.4 to 21.6 cores.
