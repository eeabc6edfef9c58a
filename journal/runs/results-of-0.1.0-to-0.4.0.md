# Results of 0.1.0 to 0.4.0

This is as it stood at 0.4.0, which it calls "the fixes" and "the present code". [docs/results.md](../../docs/reference/results.md) has the latest figures.

`kestrel` is 1,200 switches, 60 programs and 15,000 tables, from the outside checks' generator. With `--tangled` its programs
rewrite metadata and headers in place. `check_live.py` and `check_plan.py` are those checks, which share no code with Tasuki and
are not in this repository. `tasuki workload kestrel FOLDER` makes a workload of the same size for `benchmarks/`.

Figures are from one machine of 32 cores. One figure means one run, and misses are in bold. *Busy* means that the machine
had other work on it. Every `check_live.py` run here had 0 faults.

## What the fixes cost

The sections after this one are of 0.3.0 and earlier. The [table below](#what-it-cost-at-full-size) compares the fixes with it, by

```sh
check_live.py kestrel edits burst drain:random --store etcd --edits 25 --gap 2
python -m benchmarks.packets.line_rate kestrel --pps 1500000 --seconds 90 --edits 30 --drain random
```

The first had no fault and lost no packet in any run. Nor did the second, in its last six runs of each version. In earlier ones **both lost packets** while the host kept its cores waiting:
0.3.0 lost 6.4 million in one run of nine, and [the fixes](../bugs/overload/demand-was-lost-at-full-size.md) 3.8 million and 184,789, at two earlier commits. 
At 3 Mpps those cores are too few for either. In three runs each of `--seconds 45 --edits 10 --drain random`, 0.3.0 lost 34%, 21% and 18% of its packets, and f5ce1f36 lost 26%, 25% and 26%. All were counted, and none was wrong.
With the fixes none was lost as `link_overload`, which was a third to a half of 0.3.0's. They were shed at the ingress, except for 2.9 million as `hold_overflow` in each of two runs. The slowest in a hundred took 17 to 34 s,
against 10 to 20. Both had some 100,000 "register slips", which that benchmark counts where a register's count does not follow on, as after a loss. The highest rate that is known to lose none is 1.5 Mpps.

### What it cost at full size

Version 0.3.0 and these fixes ran in turn on `kestrel`, three times each, on 32 virtual cores of a shared host. The fixes were at c2fd2cb6 for the first five
rows, and at b2dc9af8 for those at 1.5 Mpps. Later ones were not timed.

| | 0.3.0 | with the fixes |
|---|---|---|
| median edit, seconds | 2.11, 2.00, 1.89 | 1.99, 1.93, 2.05 |
| slowest of 25 | 3.0, 2.8, 2.6 | 3.0, 2.7, 2.7 |
| 60 edits at once | 9.4, 9.2, 9.5 | **11.3, 11.7, 10.5** |
| 60 first deployments | 16.8, 11.1, 14.7 | 14.7, 13.3, 13.3 |
| draining 80 | 7.4, 6.4, 5.7 | **7.6, 9.2, 7.1** |
| at 1.5 Mpps: packets lost, of about 135 million | 0, 0, 0 | 0, 0, 0 |
| their median delay, ms | 11.6, 9.7, 13.8 | **33, 33, 39** |
| their 99th percentile | 371, 312, 441 | **882, 741, 1,247** |
| cores that the switches take | 15.8, 15.5, 15.9 | **18.3, 18.4, 18.9** |
| median edit meanwhile, seconds | 2.22, 2.09, 2.33 | **2.63, 2.51, 2.75** |
| draining 80 meanwhile | 8.3, 6.5, 7.8 | **10.5, 9.5, 11.1** |
| at 3 Mpps, at f5ce1f36: share of packets lost | 34%, 21%, 18% | 26%, 25%, 26% |
| added bytes of a plan of 20 s, summed, at a5227637 | 178, 176, 176 | 177, 176, 176 |
| the same with `--tangled` | 532, 505, 496 | 521, 512, 510 |

The burst of edits and the quiet drain are slower, each by about a fifth. The median run used 14% more processor time, which is within 0.3.0's range. The worst packet had 3 added bytes with both.
Under load, the delay and the cores are most likely the price of waiting for a standby's receipt.

## The main job

Reprogramming a switch takes 1 s of an edit's wait. **Short runs on `kestrel` are within the target of 2 s. Long runs on a busy machine, and other programs, are not.**

The three versions ran in turn on one fresh workload, as an ordinary user, with 0 faults. Each figure is one run, and three of each were wanted.

```sh
check_live.py kestrel edits burst drain:random --store etcd --edits 25 --gap 2
```

| seconds | target | 0.3.0 | 0.3.0, `--tangled` | 0.1.0 | the first version |
|---|---|---|---|---|---|
| median edit | | 1.57, 1.42 | 1.75 | 1.77, 1.86 | 2.03 |
| slowest of 25 | 2, at p99 | 1.87, 1.99 | **3.02** | 3.29, 2.80 | 3.40 |
| 60 edits at once | 6 | **7.6, 8.4** | **8.3** | 12.5, 12.8 | not run |
| 60 first deployments | 10 | 9.3, 9.4 | **11.4** | 14.9, 13.3 | 27.1 |
| draining 80 | 5 | **5.2, 5.3** | **5.2** | 7.6, 7.1 | not run |
| most bytes, with the tag | | 3 | 14 | 5 | 7 |

The next runs are of earlier commits of 0.3.0. They had 32 cores to themselves, as an ordinary user, with etcd, under 2,000 or 3,000 checked packets a second. No packet was
lost or wrong. Each figure is one run, of

```sh
python -m benchmarks.main_job WORKLOAD --store etcd ...
```

| | options | target | measured |
|---|---|---|---|
| submit to live, 20 edits: median, slowest | `--edits 20 --gap 1` | 2 s at p99 | 1.66 s, **2.39 s** |
| 299 edits, with a second cluster on the machine: median, p99 | `--edits 299 --gap 1.25` | 2 s | 1.87 s, **4.46 s** |
| that second cluster, `--tangled` | `--edits 300 --gap 1.25` | 2 s | 2.16 s, **5.08 s** |
| bytes after those, against a split from scratch | `--from-scratch` | 1.05 | 0.99, worst 3; tangled 0.87, worst 13 |
| hops before and after them | | | 11.3 to 13.2; tangled 10.6 to 14.9 |
| those that detoured another tenant | | under 5% | 1 of 299; 2 of 300 |
| 60 edits at once, the last | `--burst`, and `check_live.py` | 6 s | **8.0 s**, twice |
| 60 first deployments, the last | and `check_live.py` | 10 s | **11.8 to 15.6 s** in five runs, and **10.9 s** |
| draining 80: pods, at random, spines | `--drain` | 5 s | 4.5 s; **5.3 and 5.5 s**; **8.1 s** |
| the slowest edit during each | | 3 s | **3.1 s**; **3.1 and 4.3 s**; **7.0 s** |
| the slowest of 10 beside a tenant's dry runs, flood of edits, and 45 ports | `--beside` | 3 s | 2.6 s; **5.8 s**; **6.6 s** |
| the same beside 8,000 ranges, on a disturbed host | | 3 s | **3.4 s** |
| offered 3 Mpps, of which a third was shed: median, slowest of 25 | `--pps 3000000` | 3 s | 8.1 s, **13.7 s** |
| leader killed, to an edit accepted | `--kill-leader` | 3 s | 1.2 s |

The run at 3 Mpps is the exception: it lost packets, and left 195,000 of 129 million unexplained. Version 0.2.0 took 14 s for the burst, 16 to 20 s for
the first deployments and 6 to 8 s for the random drain, and its slowest of 25 edits took 2.6 to 3.1 s. A crowd of first deployments gets its
routes once, so the median of them is live only just before the last.

**`giant`**, with 5,000 switches and 240 programs, runs on one such machine in 98 GB. Its first deployments took 69 s, with every core busy.
Of 20 edits the median took 1.2 s and the slowest **3.3 s**.
On 15 virtual machines of 8 cores, with TLS, `benchmarks.packets.line_rate_machines` lost none of 634,000 packets through 49 edits and a drain. But the leader
then has 8 cores, shared with 22 controllers. Edits took up to **5.8 s** before the drain of 333 switches, which took **54 s**, and up to **41 s** during it.

**Not measured:** 300 edits 2 s apart with the machine to themselves, a drain of the busiest switches, and hops against 0.2.0 on one workload.
[The journal](../decisions/a-leader-that-only-decides.md) has the worse runs, and says where the time goes.

## Splitting and placing

`tasuki place WORKLOAD`, on 32 cores that had eight to fourteen times as much work as they could do. Carried bytes leave out the two of the tag.
`check_plan.py` was run on one of these plans, and found no fault. [compiler.md](../../docs/design/compiler.md#results) has other shapes of program, and
[solvers.md](../../docs/design/solvers.md#edits) has edits.

| | time | carried bytes, sum and worst | refused | target |
|---|---|---|---|---|
| `kestrel --tangled`, two seeds | 28.8 to 29.0 s | 372 and 17; 359 and 15 | 0 | below the best known with whole fields, 1,199 for the first. Each program is. |
| with `--time-limit 10`, two seeds | **14.5 and 15.4 s** | 434 and 18; 446 and 24 | 0 | none refused, in 10 s |
| `kestrel` | 29.0 s | 63 and 3 | 0 | 100 and 4 |
| with `--time-limit 10` | **11.7 s** | 85 and 7 | 0 | none refused, in 10 s |

On a quiet machine, at a fresh seed, `--time-limit 10` ended after 9.5 s on `--tangled` and 9.6 s on `kestrel`. `check_plan.py` found no fault and no refusal in that
`kestrel` plan, whose worst is 4 bytes with the tag, or in a `--tangled` one of 30 s, whose worst is 13.

In these plans a packet takes 10.1 to 12.1 hops by traffic (target 14), and 36 to 41% of the switches have no table (target a third).

These are from 0.1.0, and were not measured again.

| | measured | baseline | target |
|---|---|---|---|
| `kestrel-hot`; `--down` spines, random and pods | 0 faults each | | 0 |
| `giant`, 5,000 switches | 28.4 s; on 8 cores 33.0 s, and 33 bytes at worst; 2.2 GB | | 120 s, 16 GB |

Two corrections to the checker were needed. With `--down random` or `pods` it wants a backup that avoids a rack's one
remaining switch, which no plan has; our copy leaves switches that are down out of a rack's. And it turns entries
into constant ones without resizing a table's direct meter, on which `simple_switch` aborts, unsplit programs too.

## Other people's programs

Each switch of a topology was one deployment, on a loaded machine. Programs that have one table were given two more, so that they could be cut.

| | result |
|---|---|
| The 13 exercises of p4lang/tutorials, with their runtime files and controllers | All pass, whole and in 2 to 4 segments. |
| `ecn`, over links of 4 Mbit/s | 0 of 15 probes are marked before a flood and after it, and all that arrive during it. |
| `flowcache`, whose time-out is 3 s | A flow is deleted 3.1 s after its last packet. |
| finsy's `l2_switch`, on three switches | An address is learned by all in 60 ms, and forgotten after its 10 s. |
| p4c's 251 STF tests, unsplit and at 5 random cuts each | 234 pass. 14 have header unions, p4c rejects 2, and 1 has a loop with no bound. |
| fabric-tna with UPF and INT, on 12 stages | 21 bytes with the tag. 260 frames of packets that are cloned, multicast or recirculated agree with `simple_switch`. |
| freeRtr, split with a budget of 400 bytes | 71 frames of 164 packets that recirculate agree with `simple_switch`. |

For fabric-tna, both sides had clocks, random numbers and the reports' sequence numbers held at 0, and `simple_switch` had a clone's invalid headers cleared.

## Failures

[promise-check.md](promise-checks-of-0.3.0-and-0.4.0.md) has the independent runs of the present code. Two more ran side by side:

- `check_live.py control-chaos switch-crash switch-pause no-path --store etcd --edits 30` on `kestrel` had 0 faults. The longest outage
  was 130 ms. The slowest edit took **5.0 s** under control faults, and 3.2 s under those of switches.
- `benchmarks.promises --minutes 14` on 72 switches held every promise. Submit to live took 1.0 s at the median and **112 s** at worst, with
  faults counted in. Such waits recur in the phase that keeps all orchestrators dead most of the time. The store's data grew from 9 to 12 MB and its log from 366 to 611 MB. The run is too short to
  tell whether they level off. Switches' memory, tags and room did not grow.

**All of the next but the simulator's and the splitter's are from 0.1.0.**

| | command | measured | target |
|---|---|---|---|
| control faults | `check_live.py control-chaos blackout --store etcd --edits 60`, seeds 1 to 3 on 8 cores | no packet or write lost; p99 to live 12 to 17 s; a status again 9 s after a blackout | 0 faults |
| switch faults | `check_live.py switch-crash switch-pause no-path --store etcd`, on 8 cores | 0 faults; longest outage **226 ms**, and once 382 ms | 0 faults |
| edits, a burst and all five drains; four on `kestrel-hot` | `check_live.py`, on 8 cores | 0 faults; drains took 14 to 23 s there, and the burst 51 s; at most 6 bytes, and 11 on `kestrel-hot` | 0 faults |
| leader killed, to an edit accepted | [a soak](what-the-promise-check-found.md#soaks) of 90 minutes on 16 cores | 5.8 s at worst, of 63; **up to 19.6 s** on 8 cores | 10 s |
| switch killed, to traffic back | the same | 7 ms at worst, of 61; once **231 ms** on 8 cores | 200 ms |
| switch killed, to copies back | the same | median 9.6 s, and at worst 25 s, of 132; in other runs **32 s** on 32 cores, and **up to 52 s** on 8 | 30 s |
| memory, tags, switch room and the store | the same | none rose by over 0.7% from the middle fifth to the last | level, within 2% |
| the simulator | `python -m tests.simulator --seeds N` | of 20,160 fresh seeds, **three did not come to rest** ([journal](../decisions/busy-and-tight.md#what-is-still-open)). | all of 20,000 pass |
| fuzzing the splitter, in 0.3.0 | `benchmarks/compiler/split_fuzz.py` | none wrong in 96,000 | none |
| fuzzing the loader, the API and the packet path | `benchmarks/compiler/p4_fuzz.py`, `benchmarks/api/api_fuzz.py`, `TASUKI_FUZZ_INPUTS=100000` | none | none in 100,000 each |

Eight cores were too few for `kestrel` under traffic: load
averages passed 200. Those runs show that overload costs time and not answers.

## Packets

Rates on one machine are single runs of `kestrel`, with 3,840 flows and 8 rows a table unless they say otherwise. They were
taken on 32 virtual cores of an EPYC (Zen 5), without the right to raise priorities or socket buffers. Other work used 2 to 5 of those cores.
The runs marked * began while an earlier cluster was still running. Version 0.2.0 carried 2.4 Mpps on a Zen 3, so the processor is part of the gain.

| | command | measured | target |
|---|---|---|---|
| a segment, against `simple_switch` | `benchmarks/packets/switch_speed.py`, an earlier commit | 41 to 94 times as fast | 30 |
| 3 Mpps for 5 minutes, with 99 edits and a drain* | `benchmarks/packets/line_rate.py --pps 3000000 --seconds 300 --edits 100 --drain random` | 0 wrong of 899 million, on 23 cores. **0.05% lost**: 455,000 counted in the first 8 s, 800 counted later, none to the drain, and 31,353 in the generator's own sockets | none lost |
| delay, and submit to live, meanwhile | the same | median 14 ms; edits median 1.9 s, p99 **6.7 s**; the drain 9.7 s | 20 ms; 5 s |
| traffic back after a switch is killed, at 3 Mpps | `benchmarks/packets/failover.py --pps 3000000` | median 29 ms, worst of 20 34 ms; with no kill, 29 and 80 ms. An earlier run, which grew its batches too readily, had 62 and **931 ms** | 50 ms |
| longest delay anywhere in the second after, as new routes flip | the same | median 93 ms, worst 185 ms | |
| nodes at 3,000 packets a second | `line_rate.py --ramp 3000` | **4.1 cores** and a median of 1.0 ms; 2.5 cores and 5 ms on a full machine | 3; 2 ms |
| a million flows, and 757 rows a table* | `--pps 1500000 --seconds 295 --edits 25 --drain random --flows 1000000 --fill 1000` | 0 wrong of 441 million, median 20 ms. **0.14% lost**: 389,000 counted in the first 16 s, 12,415 in the drain, and 209,301 in the generator's own sockets. Its **24 edits** had a p99 of 13 s | 1.5 Mpps |
| tangled programs, for 15 s straight after their deployment | `--ramp 3000000` | **3.7% lost** and counted, at a median of 55 ms. Version 0.2.0 held 2 Mpps | |
| offered 10 Mpps, where 3.4 were carried when offered 5; before longer batches and the wait of 4 s | `--ramp 3000 4000000 5000000 10000000 10000000` | **2.7 to 3.4 Mpps** at a median of 20 to 46 ms, none unexplained. **1.7 million packets within demand were shed** in those 30 s | nine tenths, within 200 ms |
| an idle switch | `benchmarks/control/startup.py` | 9.4 MB | 15 MB |
| 2, 4, 8 and 24 machines of 8 cores | [journal](line-rate.md), 15 s each, no edits, and before the native datapath | 0.25, 0.73, 1 and **2 Mpps** | 3 Mpps |
| a hop at light load, median | `benchmarks/packets/links.py --pods 2 --routes 1 --pps 100` | 0.18 ms | 0.5 ms |
| TCP through edits and a drain | [real-hosts.md](../../docs/tutorials/real-hosts.md) | no drop, reordering or reset; a few tail loss probes | no retransmission |
| what 48 bytes cost an RPC | [goodput.md](../../docs/design/goodput.md) | 18% longer at half load, 33% at 80%; our 6 bytes, 2 to 3% | about 25%, by the operator's estimate |

## Missed, and still open

- **Programs with nested tunnels** can still be refused: freeRtr needs 82 to 117 bytes.
- **An edit in 2 s** is not shown at the p99 of 300. Edits of tangled programs and chains miss it, and so do bursts and drains.
- **On half-full links** edits wait for room, and for each other. At three requests a second, with drains, on a machine loaded fifteen times over,
  the longest answer took 69 s, and at a fifth of that load 17 s. That has not been measured on a quiet one.
- **On a WAN with half-full links, under faults,** the leader is still overrun: edits got no answer in 240 s, and one took 364 s to go live ([promise-check](promise-checks-of-0.3.0-and-0.4.0.md)).
- **Copies** can take over 30 s to return while other faults go on, and on 8 cores a new leader can take over 10 s.
- **The fifth promise is not kept everywhere.** At 3 Mpps with drains and faults of the control plane, the largest tenants lost 1% of all packets to overload, all counted.
  Of 600 seeds of `python -m tests.simulator --paths`, 830455 and 830472 lose packets that had a path. Of 2,400 of `--copies`, 840631 counts 7 of its 9 losses.
- **It also has limits by design**: after several failures packets wait for a leader, in 128 MB a node, and `switch_failure` is far too high when a rack dies
  whole. [promises.md](../../docs/reference/promises.md) lists them all.
- **3 Mpps.** No run on several machines was free of loss through edits and a drain. Overloaded ones also fenced live
  switches and left packets unexplained. That is [mended](line-rate.md#far-too-much-traffic), but checked
  only on loopback.
- **One machine** carries 3 Mpps, but no run of five minutes has been free of loss. When cores run short the largest tenant's switches suffer
  first, and excess is shed before its demand only by a margin of time. [The journal](../decisions/excess-and-overload.md#what-remains) says more.
- Keeping room and memory level costs 0.7 reprogrammings and 0.3 detours more for each edit, and a fork for each load. On 8 cores
  a drain is about a quarter slower.
- On small workloads of our own generator, bytes right after many edits are up to 1.19 of those from scratch. After five
  minutes of rest they were 1.02 and 1.03 ([journal](../decisions/what-creeps.md)).
- An edit that adds bytes lowers the path MTU, and TCP then resends. Hosts can leave room for the whole budget.
- A busy machine slows everything, and the leader is one process.
- **The store can take more than an hour to level off.** It did in the last [soak](what-the-promise-check-found.md#soaks) of 90 minutes, but in only two of six
  soaks of an hour before it. In the others its files rose by 2 to 6% in the second half, to 61 to 67 MB. With faults all through, submit
  to live took 15 s at p99.
