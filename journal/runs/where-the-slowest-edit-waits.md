# Where the slowest edit waits

**The question.** At 3 million packets a second, the slowest of 20 edits of `kestrel` [took 3.0 s](what-the-fixes-after-0.7.0-cost.md). The target is 2 s, and the limit is the 1 s of a reprogramming. Which edits are slow, and on what?

## In the worker

This is processor time in ms, for the 20 edits of seed 80110 replayed outside a cluster, at b093a66b. The machine was shared, so a fifth is noise.

| edit | tables | read | analyse | walk | the rest of the search | until the draft | all | segments changed |
|---|---|---|---|---|---|---|---|---|
| of entries, the middle one | 258 | 34 | | | | | 205 | 0 |
| of a table in place | 279 | 28 | 94 | 0 | 44 | 215 | 474 | 1 of 4 |
| removes a feature | 358 | 45 | 171 | 483 | 356 | 1,198 | 1,583 | 5 of 6 |
| adds one, and cannot win a byte back | 382 | 48 | 180 | 280 | 331 | 982 | 1,473 | 4 of 6 |

The slow ones are the edits of large programs that move tables between segments, about one in five. They run the walk twice or more. Only the time until the draft counts, since the rest falls within the outage.
The first such edit in each worker also imported OR-Tools' maximum flow, which took 70 ms.

## In the cluster

```
tasuki workload kestrel load --edits 20 --seed 80110
python -m benchmarks.packets.line_rate load --store etcd --pps 3000000 --seconds 44 --edits 20 --drain random
```

It ran on 32 EPYC cores, on ef98299e and on the same commit with b093a66b's splitter, in turn. So it shows the [four walkers](../decisions/the-slowest-edit.md), and not the search that runs ahead, which came later.

| splitter | stolen, core-s | edits: median; slowest | the latest acknowledgement among the slowest four | longest split | packets lost | bytes of all 60 |
|---|---|---|---|---|---|---|
| old | 303 | 3.07; 5.63 s | 2.6 s | 1,144 ms | 20,541,202 | 278 |
| new | 141 | 1.58; 3.19 s | 1.9 s | 893 ms | 491,366 | 276 |
| old | 31 | 1.66; 3.22 s | 2.1 s | 1,008 ms | 203,681 | 275 |
| new | 110 | 1.72; 4.13 s | 2.1 s | 985 ms | 4,507,648 | 274 |
| old | 56 | 1.66; 3.56 s | 2.2 s | 975 ms | 95,130 | 277 |
| new | 76 | 1.49; 2.86 s | 1.7 s | 829 ms | 0 | 275 |

**The host stole time from every run, and five of the six lost packets.** None was wrong or unexplained. The longest split is about a seventh shorter. The slowest edit varies by more than that from run to run.

| the four slow edits of the last run, ms | read | split | place | reprogram | install | flip | all |
|---|---|---|---|---|---|---|---|
| tenant-40 | 201 | 533 | 87 | 1,000 | 68 | 27 | 1,910 |
| tenant-24 | 194 | 587 | 121 | 1,000 | 111 | 35 | 2,050 |
| tenant-47 | 452 | 829 | 81 | 1,000 | 100 | 36 | 2,500 |
| tenant-46 | 224 | 798 | 193 | 1,000 | 270 | 169 | 2,660 |

Reading `tenant-47` is six jobs in a row, since it removes tables that have counters. That led to the search that runs ahead. In a cluster of 42 switches on three cores with no traffic, its read and split then took 1.07 s, in one run. Before, they took 1.4 to 1.7 s, in four.

## What stands in the way

**The target of 2 s is missed.** After the draft, an edit takes 1.2 s on a quiet run and up to 1.6 s on one with stolen time. That leaves 0.4 to 0.8 s for all before it.
A program of 400 tables takes about 0.2 s to load and analyse, 0.05 s to set the search up, 0.1 s of Python for each window to recut and lay out, and 0.1 s to write its segments. With two windows that is 0.55 s without any walk, on an idle core.
Beside 3 million packets a second it takes up to half as long again. No function in it has more than 3%. It would take an analysis that is kept for each table, or layouts in native code.

## Splitters among 600 tenants

The first versions of 75 unequal programs with 5,258 tables took 30 core-seconds, of which the seven slowest took 19. So 600 take about 240, which is under three cores for 90 s. Splitters are not what holds such a workload back on 32 cores.
Routers are: see [the routes of many ports](../decisions/routes-of-many-ports.md). Splits at 5,000 switches were not measured again. There the leader shared four cores with 23 controllers, which all go ahead of splitters.
