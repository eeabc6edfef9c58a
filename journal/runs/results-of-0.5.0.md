# Results of 0.5.0

The last runs for [docs/results.md](../../docs/reference/results.md), the worse ones too. All ran with etcd on a virtual EPYC of 32 cores and 128 GB that ran nothing else.
"Stolen" is how long its cores together waited for their host in a whole run. Workloads are the outside generator's unless a section says otherwise, at seeds on which nothing was tuned.
Times are in seconds unless marked. With fewer than 300 edits, the slowest stands in for the p99.

## Three releases side by side

0.1.0 (b85342e), 0.4.0 (6592c82d) and 0.5.0 (2a471ea2) ran in turn, by the outside check on `kestrel` at 3,000 packets a second. The three rounds had seeds 9341 to 9343.
Each run made 60 edits of tables and of entries at random times, 1 s apart on average, then 60 at once, and then a drain. No run had a fault or lost a packet.

| | 0.1.0 | 0.4.0 | 0.5.0 |
|---|---|---|---|
| median edit | 8.40, 12.71, 10.52 | 2.11, 1.94, 2.25 | 1.32, 1.26, 1.37 |
| slowest edit | 21.3, 37.8, 22.3 | 5.15, 3.67, 4.50 | 1.65, 1.74, 1.75 |
| worst bytes at the end | 7, 7, 11 | 4, 3, 4 | 4, 3, 4 |
| 60 edits at once | 75.9, 73.5, 67.2 | 12.9, 11.1, 14.8 | 8.1, 6.5, 8.4 |
| draining 80 | 23.8, 23.8, 29.7 | 7.2, 7.5, 11.5 | 8.0, 6.6, 8.4 |
| 60 first versions | 48.3, 39.3, 47.0 | 17.3, 13.1, 14.9 | 12.9, 12.4, 13.8 |
| processor time of the whole run | 3,534; 3,236; 3,212 | 2,119; 1,936; 2,199 | 1,360; 1,284; 1,386 |
| least memory available, GiB | 97, 98, 98 | 87, 88, 88 | 87, 87, 87 |
| stolen | 6, 2, 38 | 2, 1, 10 | 2, 1, 4 |

The drain is no faster than in 0.4.0. First versions were a little faster here, but not in [the earlier comparison](#an-earlier-comparison-with-040).

## Edits

`benchmarks.main_job` at 2,000 packets a second, one run each. No packet was lost or wrong, and no edit was wrongly refused.

| | commit | seed | stolen | first versions | edits of tables: count; median; p99; slowest | of entries: median; p99 | worst bytes | hops: first, last |
|---|---|---|---|---|---|---|---|---|
| `kestrel`, 300 edits 1 s apart | 2a471ea2 | 9344 | 4 | 13.7 | 176; 1.36; 1.61; 1.66 | 0.43; 0.74 | 3 | 12.3, 13.9 |
| the same with `--tangled` | 2a471ea2 | 9345 | 4 | 15.4 | 178; 1.51; 2.45; 2.54 | 0.47; 1.19 | 19 | 10.9, 13.7 |
| `kestrel`, 300 edits 0.2 s apart | 70a8c117 | 9321 | 2 | 13.2 | 173; 1.46; 1.94; 2.80 | 0.53; 0.93 | 3 | 10.2, 12.6 |
| `kestrel`, 30 edits, `--reprogram-ms 10000` | 70a8c117 | 9322 | 2 | 25.5 | 22; 10.37; 10.51; 10.51 | 0.50; 10.49 | 3 | 9.7, 10.3 |
| `tasuki workload kestrel --family chains`, 100 edits | 70a8c117 | 9411 | 2 | 24.5 | 41; 1.93; 7.33; 7.33 | 0.52; 1.74 | 42 | 6.6, 7.4 |
| `crowd`, 600 edits 0.5 s apart | 420b0626 | 9302 | 5 | 39.6 | 364; 1.80; 3.73; 5.49 | 0.65; 2.07 | 3 | 5.2, 5.5 |
| `giant`, 100 edits | 70a8c117 | 9320 | 46 | 109.9 | 64; 1.61; 4.23; 4.23 | 0.73; 1.70 | 4 | 11.1, 12.0 |

- **Above the outage**, the median edit on `kestrel` spends 30 ms in reading, 170 in splitting, 58 in placing, 47 in installing and 26 in the flip. With `--tangled` the split takes 283 ms, and 993 at p99.
- The worst bytes are those of the edits. The first versions had 5 on `kestrel` and 26 with `--tangled`, and the last ones 3 and 16.
- **Chains wait for the split**: 729 ms at the median, and 4.3 s for the slowest edit.
- **`crowd` misses with 600 edits**, where [400 had met the target](the-main-job-with-drafts.md). 184 edits waited for others' detours. The quiet tenants' p99 was 3.64 s. The last count of packets and the stop took 61 s.
- **`giant`** drained 333 switches in 24.6 s. Three edits that came meanwhile took 5.3, 6.6 and 7.0 s.
- With switches that take 10 s, every edit of tables needed one wave. One of seven edits of entries took as long, which was not traced.
- After the edits 0.2 s apart the leader was killed, and the next edit was answered in 2.40 s.

## Why `giant` ran out of memory

Memory was sampled by role, as GiB of proportional set size, scaled from 50 to 150 random processes of each. The machine has 125 GiB. `benchmarks.main_job` does not wait for one first version to be live
before it submits the next. The outside check waits after every 60.

| | switches | their loaders: count; GiB | endpoints | controllers | orchestrators' workers | available |
|---|---|---|---|---|---|---|
| 0.4.0 (6592c82d), idle | 53.0 | | 21.2 | 5.3 | 1.8 | 38.2 |
| at its fullest, in waves of 60 | 63.3 | 408; 6.1 | 22.3 | 5.9 | 8.3 | 12.1 |
| 420b0626, idle | 56.2 | | 22.5 | 5.6 | 2.9 | 32.3 |
| with no waves, when the run was stopped | 60.3 | 1,091; 15.4 | 23.1 | 6.0 | 8.5 | 4.4 |
| 5a29ddfa at its fullest, in waves of 60 | 66.8 | 242; 3.5 | 24.0 | 5.9 | 10.1 | 6.8 |

Page tables and slabs took 2 GiB each throughout. The loaders that ran at once filled the machine, so 02b443fa limits them by spare memory. The run above then fitted, with only 4 GiB to spare.

| in waves of 60, by the outside check | seed | first versions | edits: count; median; slowest | worst bytes |
|---|---|---|---|---|
| 0.4.0 | 9301 | 148 | 3; 9.2; 10.7 | 5 |
| 5a29ddfa | 9310 | 143 | 20; 2.5; 3.5 | 5 |

`giant` starts more slowly than it did: 0.4.0 was up after 31 s, and this release after about 55 s on a quiet host, and 74 and 82 s on a busy one.

## Fullness

`tasuki workload full-clos --seed 9323 --sram-percent P`, which has 304 switches, and `benchmarks.main_job --gap 2 --refusals 2 --drain random` at 70a8c117.
One run each, of 100 edits at 80% and of 50 otherwise. No packet was lost or wrong, and nothing feasible was refused.

| SRAM in use | stolen | first versions: count; time | edits of tables: count; median; slowest | slowest refusal | generations an edit | worst bytes | hops: first, last | then a drain of 20 |
|---|---|---|---|---|---|---|---|---|
| 50% | 6 | 44; 6.0 | 30; 1.36; 1.65 | 0.12 | 3.8 | 6 | 7.0, 8.2 | 2.2 |
| 65% | 1 | 57; 8.4 | 24; 1.64; 2.31 | 0.14 | 5.4 | 7 | 9.0, 10.6 | 3.3 |
| 80% | 5 | 72; 12.0 | 48; 2.29; **5.18** | 0.42 | 21.3 | 6 | 9.0, 11.8 | **blocked**, after 41 |
| 85% | 21 | 77; 28.8 | 23; 2.54; 6.43 | 0.09 | 27.4 | 13 | 10.7, 12.4 | **blocked**, after 37 |

The benchmark does not print why a drain is blocked, and these two were not traced. [Earlier drains at 80%](full-fabrics.md) had ended, after fewer edits.

## Packets

`benchmarks.packets.line_rate kestrel --store etcd --seconds 60 --edits 20 --drain random` at 5a29ddfa, with 3,840 flows and 8 rows a table. No packet was wrong or unexplained in any run.
Flows' counts skipped in each run that lost packets, and in no other. Those skips were not matched to the drops.

| million a second | seed | stolen | lost | cores: switches; machine | delay in ms: median; p99 | edits: median; slowest | drain |
|---|---|---|---|---|---|---|---|
| 1.5 | 9312 | 12 | 0 of 92 million | 15.6; 23.8 | 14; 441 | 1.38; 3.02 | 6.1 |
| 1.5 | 9313 | 13 | 0 of 92 million | 15.5; 22.8 | 14; 441 | 1.52; 2.99 | 5.3 |
| 1.5 | 9314 | 10 | 0 of 92 million | 15.6; 22.9 | 14; 524 | 1.47; 3.27 | 5.7 |
| 2 | 9311 | 22 | **1.1%**, all around the drain | 16.4; 24.8 | 20; 2,494 | 1.48; 3.35 | 7.4 |
| 3 | 9317 | 49 | **13.2%**, also before the drain | 18.7; 28.5 | 66; 9,976 | 1.70; 11.56 | 17.2 |

All but 2,784 of the lost packets were counted as `fabric_overload`, and those as `over_demand`.

- **`--tangled` at 3 million** (8ab53886, seed 9333, 110 s stolen) lost 32%, with the machine's cores at 29.6. Delay was 185 ms at the median and 40 s at p99. The median edit took 6.3 s, the slowest 34.8 and the drain 26.7.
- **Five million** for 30 s from a cold start, with no edits (8ab53886, seed 9331, 15 s stolen), lost 46%. Deliveries rose from 1.8 to 3.1 million a second, and the p99 of delay was 34 s.
- In those two runs not all was shed at the ingress: 0.5 and 1.7 million packets were counted as `link_overload` or `hold_overflow`.
- **`--flows 1000000 --fill 1000` gave no figure** (8ab53886, seed 9332). Its first versions took 147 s. No traffic had been reported two minutes later, when the run's limit of 300 s ended it. That wait was not traced.
- **Kills.** At 1.5 million a second for 45 s (seed 9311, 4 s stolen), killing the busiest switch lost 2,615 packets, all counted as `switch_failure`. Killing the leader lost none. The slowest of 14 edits took 2.95 s.
- **One stateful tenant** (seed 9312, 15 s at each rate) carried all of 1.2 million a second, 1.2 of 1.6 million, and 1.0 to 1.1 of 2 million.

## A million rows

`benchmarks.writes.large_tables` at 70a8c117, once, with nothing stolen. [Three earlier runs](a-million-rows.md#after-rows-gave-way-to-edits) had a third of the cores each.

| | from a file | written |
|---|---|---|
| first version | 6.75 | |
| edit of another table: in the cluster; by command | 1.67; 2.71 | 1.20; 2.09 |
| edit of the large table | 1.14; 2.22 | 2.14; 3.00 |
| first trace; the next | 0.57; 0.02 | 0.13; 0.02 |
| drain of a host, by command | 2.05 | 3.95 |
| one more row; beside a write | 2.57; 3.98 | |
| rows a second: inserted over HTTP; over P4Runtime; modified over HTTP beside a neighbour's edits | | 283,457; 215,913; 168,690 |
| one write, in ms: median; p99 | | 8.2; 14.6 |
| a neighbour's slowest edit meanwhile, against 0.19 alone | 1.07 | 0.29 |

## Placing, and an idle cluster

`tasuki place` at 420b0626. The outside check found no fault in either plan. That machine had no `simple_switch`, so it sent no packets through the segments.

| | seed | time | bytes with the tag: sum; worst | hops | switches used |
|---|---|---|---|---|---|
| `kestrel` | 9303 | 28.4 | 175; 3 | 10.1 | 707 |
| `--tangled` | 9304 | 28.6 | 383; 13 | 11.2 | 732 |

By `benchmarks.control.startup` at 70a8c117, `kestrel` is up in 6.8 s, and an idle switch takes 11.6 MB.

## An earlier comparison with 0.4.0

6592c82d and 4b408f72 in turn, by the outside check on `kestrel` at seed 9207 and 3,000 packets a second. The 60 edits are of tables and of entries, at random times, 1 s apart on average.
Every run had no fault, no lost packet and 3 bytes at worst.

| | 0.4.0 | 4b408f72 |
|---|---|---|
| stolen | 3, 1, 2 | 1, 8, 1 |
| median edit | 1.83, 1.84, 1.85 | 1.25, 1.33, 1.29 |
| slowest edit | 3.28, 2.87, 2.82 | 1.75, 1.99, 1.71 |
| 60 edits at once | 10.7, 10.5, 11.3 | 5.7, 8.6, 6.2 |
| draining 80 | 7.3, 7.4, 6.7 | 5.5, 7.5, 4.3 |
| 60 first versions | 22.8, 12.4, 12.3 | 11.7, 13.2, 12.1 |
