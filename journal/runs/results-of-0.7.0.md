# Results of 0.7.0

Every run behind [results.md](../../docs/reference/results.md), with those that failed or gave no figure. All ran with etcd on a virtual EPYC of 32 cores and 128 GB that ran nothing else.
Its host had other guests. "Stolen" is the core-seconds for which its cores waited for the host in a whole run, start-up included.
`kestrel`, `crowd`, `throng` and `giant` are the outside generator's. Nothing was tuned on these seeds. Times are in seconds unless marked, and below 100 edits the slowest stands in for the p99.

The release candidate is 940775a6. The commits b860b839 and f1b93c80 come before it by renames and some fixes of faults.

## Three million packets a second

`benchmarks.packets.line_rate kestrel --store etcd --pps 3000000 --drain random`, from a cold start. 0.6.0 (76d0ce9a) and 940775a6 ran in turn, at seeds 12120 to 12122.
**0.6.0 ran for only 60 s with 20 edits**, and 940775a6 for 300 s with 100. Each run has one drain, so their shares of loss do not compare exactly. No packet was wrong or unexplained.

| | 0.6.0 | 940775a6 | target |
|---|---|---|---|
| stolen | 18, 2, 8 | 13, 4, 4 | |
| lost | 21.3%, 13.3%, 15.4% | 0, 0, 0, of 910 million each | 0 |
| cores | 29.9, 29.6, 29.6 | **21.6**, 19.7, 19.3 | 20 |
| delay in ms: median | 93, 78, 93 | 39, 33, 33 | 40 |
| p99 | 19,952; 7,054; 9,976 | 131, 78, 78 | 250 |
| median edit, of tables or entries | 3.32, 2.20, 2.57 | 1.36, 1.41, 1.31 | |
| slowest edit | 12.8, 9.3, 14.9 | **2.53, 2.51, 3.72** | 2 |
| draining 80 | 23.5, 13.2, 15.9 | **8.8, 7.5, 8.0** | 5 |
| 60 first versions | 18, 12, 11 | 13, 11, 12 | |

0.6.0 lost packets from its first seconds, before the drain. In this release every edit over 2 s was among numbers 33 to 35, which come with the drain.
This host was quiet. One that is not still costs packets, as the first run below shows.

## Shorter runs under load

`benchmarks.packets.line_rate --store etcd` at b860b839. No packet was wrong or unexplained. Flows' counts skipped in each run that lost packets, and in no other.
The first five are `--pps 3000000 --seconds 60 --edits 20 --drain random`.

| | seed | stolen | lost | cores | delay in ms: median; p99 | edits: median; slowest | drain |
|---|---|---|---|---|---|---|---|
| `kestrel` | 12101 | 422 | **14,410,589, or 7.7%** | 23.6 | 78; 8,389 | 2.20; 5.65 | 9.8 |
| again | 12101 | 4 | 0 of 187 million | 22.5 | 39; 623 | 1.63; 3.05 | 9.4 |
| again | 12101 | 1 | 0 of 186 million | 22.5 | 39; 312 | 1.59; 2.66 | 8.7 |
| `--tangled` | 12102 | 21 | **965,846, or 0.52%** | 24.0 | 39; 2,097 | 1.65; 3.33 | 10.5 |
| `--sockets` | 12101 | 17 | **11,483,735, or 6.1%** | 28.3 | 78; 5,932 | 1.89; 2.95 | 14.4 |
| `--declared 4000000 --edits 0 --seconds 20` | 12105 | 2 | **19,865, or 0.023%** | 26.1 | 46; 2,494 | | |
| `--tenant lb-00 --declared 2000000 --edits 0 --seconds 20` | 12101 | 0 | 0 of 42 million | 12.3 | 23; 371 | | |
| `--pps 3000000 --kill switch leader --seconds 24 --edits 10` | 12105 | 6 | 15,672, all `switch_failure` | 25.6 | 46; 1,247 | 1.89; 4.02 | |

All other loss was `fabric_overload`, but for 588 packets of `over_demand` in the first run. With `--tangled` all of it was the largest tenant's.

**A million flows.** `--pps 3000000 --flows 1000000 --fill 1000 --seconds 20 --edits 0` (f1b93c80, seed 12112, 1 stolen) lost **795,321 of 68.6 million, or 1.2%**, all of the largest tenant's and all `fabric_overload`.
It took 28.7 cores, and delay was 66 ms at the median and 3,527 at p99. Tables had 757 rows on average, and first versions took 124 s. The run's limit ended it after it had reported, while the cluster stopped.

## Three versions at rest

0.6.0 (76d0ce9a) and f1b93c80 ran in turn, by the outside check on `kestrel` at seed 12112 and 3,000 packets a second. Each run made 30 edits at random times, 1 s apart on average, then 60 at once, and then a drain.
No run had a fault or lost a packet. The edits are of tables and of entries, so their median falls between the two kinds and says little.

| | the first version, dd0bb7a | 0.6.0 | f1b93c80 |
|---|---|---|---|
| median edit | 1.19 | 0.63, 0.94, 0.95 | 0.75, 0.73, 1.03 |
| slowest edit | 3.13 | 1.58, 1.54, 1.66 | **1.71, 1.83, 1.87** |
| 60 edits at once | not run | 7.4, 6.9, 7.1 | 6.3, 6.5, 6.6 |
| draining 80 | not run | 7.8, 6.9, 5.6 | 5.1, 5.8, 4.1 |
| 60 first versions | 18.4 | 15.3, 13.3, 12.7 | 10.7, 11.0, 11.6 |
| worst bytes | 9 | 5, 4, 4 | 4, 4, 5 |
| processor time of the whole run | 922, for edits alone | 1,279; 1,038; 1,027 | 1,010; 1,034; 1,038 |
| stolen | 0 | 2, 2, 1 | 1, 1, 1 |

The slowest edit is 0.2 s slower than in 0.6.0, in each round. That was not traced. The first version ran once, after the others, and was not tried at 3 million packets a second for lack of time.

## Edits

`benchmarks.main_job --refusals 0` at f1b93c80 and 2,000 packets a second, one run each. No packet was lost or wrong, and no edit was wrongly refused.
These have fewer edits than the 300 and 600 of [0.5.0](results-of-0.5.0.md#edits), so their slowest do not compare.

| | seed | stolen | first versions | edits of tables: count; median; slowest | of entries: median; slowest | worst bytes: first, last | hops: first, last | generations for each edit |
|---|---|---|---|---|---|---|---|---|
| `kestrel`, 100 edits 1 s apart | 12112 | 1 | 12.0 | 54; 1.32; 1.49 | 0.37; 0.64 | 4, 4 | 10.7, 11.7 | 1.06 |
| `--tangled`, 60 edits | 12113 | 1 | 13.6 | 34; 1.45; 1.76 | 0.49; 0.80 | 18, 13 | 10.9, 11.8 | 1.20 |
| `tasuki workload kestrel --family chains`, 60 edits | 12110 | 5 | 23.8 | 29; 2.26; 4.27 | 0.71; 1.45 | 48, 45 | 7.3, 8.3 | 1.08 |
| `crowd`, 120 edits 0.5 s apart | 12104 | 7 | 42.4 | 66; 1.34; 1.83 | 0.33; 0.85 | 3, 3 | 4.9, 5.1 | 1.09 |

- Above the outage, the median edit on `kestrel` spends 75 ms in reading, 93 in splitting, 45 in placing, 46 in installing and 24 in the flip. Chains spend 869 ms in the split, and 2,815 at worst.
- After the edits on `kestrel` the leader was killed, and the next edit was answered in 2.27 s.
- On `crowd` the quiet tenants' slowest edit took 1.53 s. Then draining 80 switches took 20.6 s and 304 core-seconds, in 144 generations.
- `tasuki place` took 27.8 s on that `kestrel`, with 4 bytes at worst and 10.6 hops. With `--tangled` it took 28.6 s, with 15 bytes and 12.1 hops. Nothing was stolen or refused.

## A million rows

`benchmarks.writes.large_tables` at f1b93c80, once, with nothing stolen.

| | from a file | written |
|---|---|---|
| first version | 6.64 | |
| edit of another table: in the cluster; by command | 1.64; 2.63 | 1.17; 2.00 |
| edit of the large table | 1.18; 2.14 | 2.36; 3.24 |
| first trace; the next | 0.53; 0.03 | 0.04; 0.03 |
| drain of a host, by command | 1.96 | 3.21 |
| rows a second: inserted over HTTP; over P4Runtime; modified over HTTP | | 253,597; 204,592; 130,529 |
| one write, in ms: median; p99 | | 10.4; 15.5 |
| a neighbour's slowest edit meanwhile, against 0.11 alone | 1.08 | 0.29 |

## Full fabrics

`benchmarks.main_job PRESET --edits 28 --gap 2 --refusals 0 --drain random` at b860b839, on the project's own presets of 304 switches and 132 deployments. No packet was lost or wrong, and no edit wrongly refused.

| | seed | stolen | first versions | edits of tables: count; median; slowest | generations for each edit, of entries too | worst bytes: first, last | hops: first, last | drain of 20 |
|---|---|---|---|---|---|---|---|---|
| `full-shared` | 12106 | 1 | 15.1 | 7; 1.49; 2.02 | 2.52 | 8, 8 | 9.4, 9.4 | 2.13 |
| `full-packed` | 12107 | 2 | 21.3 | 15; 2.30; 3.36 | 4.41 | 10, 10 | 11.3, 12.1 | 3.08 |

## Bytes on each family

`python -m benchmarks.compiler.families CORPUS --workers 1 --seed 12111` at f1b93c80, on one core of another machine, with 2 s of search for each program.
The families are of the preset `medium`. Bytes are a program's worst cut, without the tag. Nothing was refused.

| | programs | bytes: worst; sum | the plain split: worst; sum; refused |
|---|---|---|---|
| `modular` | 14 | 4; 32 | 34; 264; 0 |
| `tangled` | 14 | 6; 35 | 31; 264; 0 |
| `tangled-guarded` | 14 | 3; 18 | 27; 235; 0 |
| `chains` | 14 | 39; 244 | 72; 816; 12 |
| `planted`, where none is above its known answer | 14 | 46; 457 | 153; 1,081; 14 |
| real programs | 16 | 61; 129 | 547; 1,772; 3 |

| real program | tables | segments | bytes | the plain split |
|---|---|---|---|---|
| switch.p4 | 161 | 6 | 61 | 547 |
| ONOS fabric, full | 105 | 3 | 23 | 299 |
| ONOS fabric, with SPGW | 62 | 2 | 20 | 278 |
| GÉANT's INT | 33 | 2 | 8 | 49 |
| NetCache | 107 | 4 | 7 | 162 |
| SRv6, of the NG-SDN tutorial | 27 | 2 | 6 | 190 |
| UP4 | 39 | 3 | 4 | 227 |

The other nine fit one switch. These switches have 6 stages and a loose budget of 256 bytes.
[0.3.0](solvers-and-passes-of-earlier-releases.md#bytes-on-each-family) found **fewer bytes** for four of them, with 5 s of search: 47 for switch.p4, 18 and 8 for ONOS's, and 3 for UP4. [Another run of this release](real-programs-on-0.7.0.md) found 8 again for SPGW, and says why the 47 does not compare.

## Runs that gave no figure, or only part of one

Each of these was ended by its limit of time.

| | commit | seed | stolen | limit | how far it got |
|---|---|---|---|---|---|
| `throng` | b860b839 | 12103 | 66 | 280 | Its switches were up after 15. **Its 600 first versions were not all live** at the limit, after 4,945 core-seconds. |
| the same, placing 30 first versions at a time and not 8 | 3b40f9c1 | 12103 | 1,199 | 280 | The same, after 4,968 core-seconds. |
| `crowd`, two edits a second | b860b839 | 12104 | 1,417 | 220 | First versions took **80.3**, with 3 bytes at worst. The edits had not been reported at the limit. |
| `crowd`, five edits a second | b860b839 | 12104 | 578 | 200 | First versions took **77.3**, and the same. |

**`giant` failed.** In `benchmarks.main_job --edits 25 --drain random` (f1b93c80, seed 12114, 3 stolen), the API stopped answering during the drain of 333 switches, and an orchestrator's process ended.
The stop then found no leader to save the registers. Only the end of the output was kept, so the edits' times are lost and the cause is unknown. [Memory](results-of-0.5.0.md#why-giant-ran-out-of-memory) was the first suspect, and [a second run](#four-more-runs) confirmed it.

## Four more runs

Each is one run of 7c53129e.

| run | stolen, core-s | result |
|---|---|---|
| The README's command, for 60 s with 20 edits. Its workload is the project's own `kestrel`. | 82 | **2.2% lost**, as `fabric_overload`, all in the first 45 s and half of it one tenant's. 22.5 cores. Edits took 1.53 s at the median and 4.1 s at worst, and the drain 7.1 s. Whether the host or the workload cost those packets was not told apart. |
| `crowd`, seed 14002, 150 edits 0.2 s apart | 5 | First deployments took 45.7 s. The run reached its limit of 130 s before it reported the edits. |
| `full-shared`, with 25 s to reprogram, 8 edits 4 s apart | 2 | First deployments took 61 s. Each of the four edits of tables took one outage, 26.5 s at worst, and none got 503. They made 33.5 generations an edit, since a long outage gives its riders fresh backups. |
| `giant`, seed 14001, 20 edits and then the drain | 11 | First deployments took 69 s. Ten edits of tables took 1.56 s at the median and 1.95 s at worst, with 3 bytes. The drain had not ended at the limit of 310 s. |

**`giant` runs out of memory.** It had 6 GB free after its first deployments, 2 GB during the edits, and then none. The kernel killed one process, an orchestrator. What grew since 0.5.0 was not traced.
