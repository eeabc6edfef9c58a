# Three million packets a second beside stalled cores

**The question.** Why is traffic shed when a few cores stall, and what do [the changes](../decisions/sharing-a-shortage.md) gain?

A *stall* is a real-time process that spins for 30 ms on a core drawn at random, and then draws the next. Stalls began when all deployments were live. Each pair of commits ran in turn, on 32 virtual EPYC cores whose host stole time too.

```
tasuki workload kestrel load --edits 10 --seed SEED
python -m benchmarks.packets.line_rate load --store etcd --pps 3000000 --seconds 30 --edits 10 --drain random --breakdown
```

No packet was wrong or unexplained in any run.

## Before: three stalls, seed 70120

| | cores stolen | lost | busy cores, with the stalls | edits: median; slowest of 10 | drain | delay: median; 99% |
|---|---|---|---|---|---|---|
| 0.7.0 | 7.5 | 33% | 19.3 | 5.5; 20.0 s | 25.8 s | 624; 23,727 ms |
| b093a66b | 4.3 | 4.9% | 23.8 | 2.0; 3.9 s | 12.7 s | 185; 4,988 ms |
| 0.7.0 | 3.9 | 2.6% | 24.0 | 1.6; 3.7 s | 6.8 s | 78; 4,194 ms |
| b093a66b | 3.2 | 0.7% | 24.4 | 1.9; 3.8 s | 9.8 s | 66; 2,097 ms |
| 0.7.0 | 0.3 | 0 | 24.5 | 1.0; 2.7 s | 5.3 s | 39; 623 ms |
| b093a66b | 0 | 0 | 23.8 | 0.9; 2.3 s | 5.9 s | 39; 441 ms |

Loss follows the stolen cores, and not the commit. At this seed three stalls alone cost nothing.

| b093a66b, in the 10 s from the drain's start: cores computing / in the kernel / threads waiting | none stolen | 3.1 stolen |
|---|---|---|
| switches' datapaths | 10.6 / 1.7 / 29 | 12.0 / 1.9 / 85 |
| racks' datapaths | 0.8 / 1.6 / 5 | 0.8 / 1.8 / 9 |
| nodes' Python | 2.9 / 0.6 / 19 | 3.5 / 0.9 / 35 |
| generator | 0.9 / 1.2 / 1 | 1.0 / 1.3 / 2 |
| control plane, without most workers | 1.4 / 0.3 / 2 | 1.7 / 0.4 / 2 |

A thread's time includes some of what is stolen while it runs. Disks took 2%. The limit is 13 cores, [as counted before](where-the-time-goes-at-three-million.md).

## Six stalls, seed 90311

This fills the machine. de55e8e6 has the faster CRC, gates that wait for the disk, and nodes that share their pages again. 38eedcbb adds the first version of urgency, and batches of 80 ms.

| | cores stolen | lost | edits: median; slowest | drain | delay: median; 99% |
|---|---|---|---|---|---|
| de55e8e6 | 2.4 | 27.5% | 2.7; 6.4 s | 16.1 s | 441; 23,727 ms |
| 38eedcbb | 1.4 | 13.4% | 3.0; 4.5 s | 18.6 s | 624; 9,976 ms |
| de55e8e6 | 1.3 | 13.7% | 2.0; 4.2 s | 13.2 s | 371; 8,389 ms |
| 38eedcbb | 0.1 | 6.2% | 2.1; 3.6 s | 12.3 s | 312; 8,389 ms |
| de55e8e6 | 0.1 | 8.7% | 1.6; 3.2 s | 10.5 s | 262; 7,054 ms |
| 38eedcbb | 0 | 6.9% | 1.8; 3.2 s | 12.3 s | 371; 5,932 ms |

At like amounts of stolen time the gain is a quarter with none, and nothing with 1.3 cores. These runs showed two more things, which were then changed.

- The largest tenant still lost half of all that was lost, since urgency had a limit that made heavy and light switches equal.
- The backlog formed in the first 10 s, when nodes' Python took 3.4 to 4 cores, against 1.7 to 3.1 in the runs above. In a profile of `medium`, a fifth of that thread's time went to sharing pages again, which all nodes do 5 s after a rollout.
  It now waits while traffic is heavy.

## All the fixes against 0.7.0, at a fresh seed

Seed 90412, whose largest tenant sends 210,000 packets a second. These commits have every other change since 0.7.0 too, so the rows say nothing of one change alone.

**Three stalls**, with `--seconds 40 --edits 13`. The targets are no loss and a slowest edit of 3 s. **Both are missed.**

| | stolen, core-s | lost, of 131 million | cores, with the stalls | edits: median; slowest | drain | delay: median; 99% |
|---|---|---|---|---|---|---|
| 0.7.0 | 52 | 9.0% | 25.7 | 2.0; 6.9 s | 10.3 s | 110; 8,389 ms |
| 172afb94 | 28 | 0.9% | 25.7 | 1.8; 3.8 s | 13.9 s | 131; 4,194 ms |
| 0.7.0 | 3 | 0.2% | 25.7 | 1.6; 3.1 s | 9.0 s | 46; 3,527 ms |
| 172afb94 | 38 | 2.0% | 25.9 | 1.7; 4.2 s | 15.9 s | 131; 4,194 ms |
| 0.7.0 | 61 | 2.9% | 26.0 | 1.8; 4.1 s | 11.1 s | 66; 4,988 ms |
| 172afb94 | 6 | 0.6% | 24.9 | 1.5; 2.9 s | 11.0 s | 93; 2,494 ms |

The host stole more from 0.7.0, and the quietest run of each favours 0.7.0. So these runs do not show that less is lost. The first run of 0.7.0 also waited for its disk.

**No stalls**, with `--seconds 60 --edits 20`. The targets are no loss, 2 s and a drain of 5 s. **Only the first is met.**

| | stolen, core-s | lost, of 191 million | cores | edits: median; slowest | drain | delay: median; 99% |
|---|---|---|---|---|---|---|
| 0.7.0 | 3 | 0.8% | 23.9 | 1.6; 3.4 s | 6.7 s | 46; 4,194 ms |
| 99fb5f5e | 1 | 0 | 22.7 | 1.2; 4.2 s | 8.1 s | 66; 1,247 ms |
| 0.7.0 | 2 | 0 | 23.5 | 1.3; 3.3 s | 7.4 s | 39; 741 ms |
| 99fb5f5e | 2 | 0 | 23.5 | 1.5; 4.0 s | 9.7 s | 66; 2,097 ms |
| 0.7.0 | 7 | 0.1% | 24.3 | 1.5; 4.6 s | 6.8 s | 39; 524 ms |
| 99fb5f5e | 1 | 0 | 23.1 | 1.1; 3.0 s | 7.5 s | 66; 1,247 ms |

Switches' datapaths fell from about 13.8 cores to 12.1, and nodes' Python rose by about 0.6. The drain is slower in both tables, and its cause was not traced.
Between edits the median delay is 55 ms against 33, which fits [gates that wait for the disk](../decisions/gates-that-wait-for-the-disk.md). The batches of 80 ms add to that at the start and in the drain. The two were not separated.

| the worst run with stalls, of 172afb94: 10 edits of tables, ms | read | split | place | reprogram | install | flip |
|---|---|---|---|---|---|---|
| half | 156 | 321 | 121 | 1,000 | 232 | 69 |
| 90% | 289 | 898 | 162 | 1,000 | 833 | 160 |
| last | 350 | 1,031 | 864 | 1,000 | 845 | 269 |

| the same run: cores computing / in the kernel / threads waiting | the first 13 s | the 13 s from the drain's start |
|---|---|---|
| switches' datapaths | 10.9 / 1.6 / 36 | 9.7 / 1.4 / 97 |
| racks' datapaths | 0.8 / 1.6 / 6 | 0.7 / 1.7 / 13 |
| nodes' Python | 1.9 / 1.0 / 21 | 4.1 / 1.4 / 59 |
| generator | 1.0 / 1.3 / 2 | 1.0 / 1.3 / 3 |

Half of the drain's switches were out after 0.5 s, 90% after 13.9 s, and the last after 15.9 s.

## What stands in the way

- **The drain is where the fabric falls behind.** In all three runs with stalls, deliveries fell to 2.4 to 2.7 million a second as it began. Nodes' Python then takes 2 to 3 cores more, which the datapaths give up.
- **Heavy registers still fall into Python.** In the worst run 9 million packets did so at gates, 5 million in holds and 5 million with no route. A receipt that is 0.25 s late sends its holder there, and no probe weighs a standby's way.
  Segments that run from a hold count as Python's time, so part of that time is the packets' own.
- **The largest tenant still loses most:** 75 to 100% of all that was lost. Its busiest switch takes 0.3 cores, and got 0.13 to 0.21 in the drain. Urgency narrows the spread, and does not end it.
- **A packet costs too much for the margin.** The machine uses 23 cores against a limit of 13, and nodes may use only 29. The largest part of the datapaths' time, the kernel, is a quarter of it.
- **The slowest edit** has a split of up to 1.4 s before its second of reprogramming, so 2 s needs a faster split.

One tenant's chain across machines was not measured.

## What a packet costs

`medium` at 0.75 Mpps with no edits, sampled by `perf`, as shares of the datapaths' 2.9 cores:

| | share | |
|---|---|---|
| the kernel | 26% | Over half is delivering trains to hosts, at about 11 µs each. |
| copying packets | 15% | Two fifths of that is in hops that only forward. The second copy of a segment's payload is 2% of all, so it stayed. |
| segments' machine code | 15% | |
| lookups | 9% | |
| CRCs in segments | 8% | Each byte waited for the one before. Four lanes now take their bytes in turn. |
| the hash that picks a lane or a source port | 2% | It now takes four bytes a step. |
| the rest of the loop | 25% | No function has over 3.5%. |

With the faster CRC, a packet's segments took 3.05, 2.13 and 1.98 µs, against 3.24, 2.35 and 2.09. That is `benchmarks.packets.segments` on six tenants of `medium`, in batches of 256, with both builds sharing each of three cores.
