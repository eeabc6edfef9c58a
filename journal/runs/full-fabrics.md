# Full fabrics on a real cluster

## Against fullness

At 502e187e and 42b35f93, before [the changes to drains](../decisions/draining-a-full-fabric.md). 32 cores of an AMD EPYC with nothing else running, etcd, and 2,000 checked packets a second.
One run each, on a seed that was never tuned on. With 25 edits, the worst is no p99.

```
tasuki workload full-clos work --seed 31 --edits 25 --sram-percent 80
python -m benchmarks.main_job work --edits 25 --gap 2 --refusals 1 --drain random
```

| workload | programs | all live | edits of tables: median, worst | generations for each edit | worst bytes | hops: first, last | drain of a fifteenth |
|---|---|---|---|---|---|---|---|
| `full-clos`, 50% | 44 | 8.0 s | 1.5 s, 1.8 s | 1.4 | 6 | 6.2, 7.7 | 2.9 s |
| `full-clos`, 70% | 61 | 11.4 s | 1.8 s, 2.4 s | 8.4 | 5 | 8.4, 10.0 | 5.1 s |
| `full-clos`, 80% | 68 | 13.4 s | 2.2 s, 4.3 s | 15.6 | 6 | 9.6, 11.1 | 31 s |
| the same, with the outside checks' programs | 76 | 14.2 s | 1.9 s, 3.8 s | 15.7 | 3 | 10.7, 11.5 | 40 s |
| `full-wan`, 80% | 18 | 7.5 s | 3.4 s, 8.8 s | 18.6 | 9 | 8.7, 13.6 | 31 s |
| `full-mixed`, 80% | 27 | 11.8 s | 4.3 s, 10.6 s | 28.6 | 9 | 9.3, 14.0 | 40 s |

No packet was lost or wrong, nothing feasible was refused, and no refusal took over 0.5 s.

## Before and after

The outside checks' programs at 80%, with 14 edits and then the drain of 20 switches. The two commits ran in turn on the same kind of machine. They also differ by other work on the leader, the placer and the nodes.

| | 42b35f93 | 4b5eef03 |
|---|---|---|
| 76 first versions live | 14.7, 13.2, 11.5 s | 10.7, 10.2, 10.4 s |
| worst edit | 2.5, 4.1, 2.4 s | 3.3, 2.1, 2.4 s |
| the drain | 10.6, 41.7, 40.8 s | 10.4, 6.5, 14.5 s |
| worst bytes | 4 | 4 |
| hops of the first versions | 12.3, 11.6, 11.0 | 12.0, 13.3, 13.0 |

No packet was lost. Two of the three drains miss the target of 10 s, and were not traced. Nor was it traced which change costs the further hop.

## Under every kind of fault at once

The outside check of racing tenants, drains and nine lanes of faults, on `planted-clos` and `planted-wan` side by side on twelve shared cores, at 300 packets a second.
A run has 6 to 10 leaders in three minutes, and two or three blackouts of the whole control plane, of up to 30 s.

| run | faults | undecided drains | longest wait for an answer: in one leader's term; in all |
|---|---|---|---|
| Clos, seed 21 | 5 | 2 | 16 s; 72 s |
| WAN, seed 21 | 6 | 2 | 43 s; 166 s |
| Clos, seed 22, with a drain's patience stored | 3 | 2 | 22 s; 133 s |
| WAN, seed 22, the same | 6 | 1 | 38 s; 148 s |
| Clos, seed 23 | 0 | 0 | 24 s; 128 s |
| WAN, seed 23 | 21 | 4 | 76 s; none in 150 s |
| WAN, seed 23, with slow steps cut short | 7 | 3 | 53 s; none in 150 s |
| Clos, seed 24, the same | 1 | 1 | 22 s; 126 s |

- The undecided drains had a leader for 28 to 55 s of their minute, in three or four terms. A step that claims switches for maintenance takes up to 6 s there.
- The other faults are packets that were lost although they had a path. In the cases that were traced, several switches failed during a blackout, the packets were buffered
  at their rack, and that rack was killed before a leader returned. The status says that an unknown number is missing from the counts. The rest were not traced.
- On the WAN's thin links a placement takes 2 to 5 s, and each new leader begins it again.

- At seed 23 of the WAN, a step that tried all eight switches of two drains took over 10 s. It was dropped for the requests that waited, and began again. Nothing flipped for 40 s.
  A slow step now ends once it has decided one switch, and the next waits for half a second. By hand, with six such switches, an edit had taken 26 s, and now takes under 8.
  Seven edits there got no answer before their clients gave up. They were applied later, which the check counts as eight more faults.

On three cores the WAN had 22 faults.

### Five fresh seeds

At 2a471ea2, after [the changes for short terms](../decisions/drains-and-edits-across-leaders.md). The seeds were drawn at random, and each ran once, alone on five cores, at 300 packets a second.
The workloads have 60 edits. Other work filled the machine's other cores. The target is 0 faults, and no answer slower than 30 s while there is a leader. **No run meets both.**

| fabric | seed | faults | drains: ready, blocked, undecided | edits with no answer | versions not live in time | packets lost with a path | longest answer: in one term; in all terms; in all |
|---|---|---|---|---|---|---|---|
| Clos | 622374 | 1 | 2, 4, 0 | 1 | 0 | 0 | 48; 123; 157 s |
| Clos | 538126 | 0 | 0, 4, 0 | 0 | 0 | 0 | 46; 56; 101 s |
| Clos | 139196 | 2 | 1, 2, 1 | 0 | 0 | 7 | 29; 96; 147 s |
| Clos | 230962 | 1 | 0, 4, 0 | 0 | 0 | 20 | 29; 85; 128 s |
| Clos | 348367 | 1 | 4, 0, 0 | 0 | 0 | 38 | 20; 86; 132 s |
| WAN | 622374 | 0 | 0, 5, 0 | 0 | 0 | 0 | 33; 79; 109 s |
| WAN | 538126 | 3 | 0, 3, 1 | 0 | 1 | 11 | 67; 69; 81 s |
| WAN | 139196 | 9 | 1, 0, 2 | 2 | 0 | 6 | 62; 126; 168 s |
| WAN | 230962 | 5 | 1, 4, 0 | 1 | 2 | 0 | 69; 127; 173 s |
| WAN | 348367 | 2 | 0, 3, 1 | 0 | 0 | 2 | 30; 95; 140 s |

- Three of the unanswered edits were applied after their clients had given up. The check counts each twice more: for an unacknowledged version, and for that version's packets.
- The losses of 7, 11 and 6 packets were sent 1 to 2.3 s before a node failed, while packets were running up to 5 s late. The 20 were sent in a blackout, after three switches had failed.
  Those causes are inferred from the times alone. The losses of 38 and 2 were not looked into.
- Three acknowledged versions took up to 72 s to go live, not counting the time under faults. One waited for room on a path, and one for switches to drain. That was not traced further.
- The five undecided drains were not traced. One of the ready drains had no switches.

## Details that workloads.md leaves out

These hold as of 0.7.0.

### Full fabrics

Tenants are added until their tables, each counted once for each of two copies, take 80% of all SRAM, or `--sram-percent`. Exact tables are
enlarged, so that SRAM is what every family runs out of. Links have room to spare. In an edit of tables, some tables also swell or shrink,
and the fabric stays within about a point of its fill. A few tenants make most edits. Every 25th edit needs more SRAM than the others leave in the whole
fabric, and `expect.json` lists it.

`witness/FILE.json` proves that each other version fits: it has the `metadata_bytes`, each segment's layout on its hosts, and the routes. A greedy
placer makes it. That cuts in source order with whole fields, wherever a switch is full, so its bytes are easy to beat. An edit's new segments fit beside
the version that serves, and nobody else moves.
