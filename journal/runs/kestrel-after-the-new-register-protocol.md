# Kestrel after the registers' protocol was replaced

The registers' protocol and much else changed after 6592c82d. Does `kestrel` still keep its promises at full size, and what did the changes cost?

**Six runs of the new code had no fault. A drain is probably slower: its median was 8.4 s against 6.5 s in the second series,
and no different in the first.** The cause was not traced.

## Method

An outside checker, which shares no code with Tasuki, starts `kestrel` (1,200 switches, 60 programs) with etcd and three orchestrators.
It deploys all 60 programs at once, then sends 3,000 packets a second of uneven traffic, and holds each packet against the versions that were acknowledged.

    check_live.py kestrel edits drain:random switch-crash switch-pause --store etcd --gap GAP --seed SEED

`edits` submits 12 edits at random times, `GAP` seconds apart on average; the first must be refused. `drain:random` drains 80 switches.
The last two scenarios each submit 12 more, while one switch at a time is killed and comes back empty, or is frozen for 3 s.
To save time, 6592c82d ran only `edits drain:random`. The workload is the generator's default; the seed sets the traffic, the edits' times and the victims.

Each series had a quiet machine of 32 cores (virtual, AMD EPYC) to itself. The old and new commits took turns, the old first, with no warm-up.
The machine's host was shared, so the tables give the seconds that its cores, summed, waited for the host's. The new code's runs are about twice as long.
Every run that was made is below. Times include the checker's polling, every 0.1 s.

## First series: 85fbfe95, with a gap of 3 s

Three figures are seeds 501, 502 and 503.

| | 85fbfe95 | 6592c82d |
|---|---|---|
| faults | 0, 0, 0 | 0, 0, 0 |
| 60 first deployments, s | 24.23, 14.60, 12.79 | 28.65, 17.71, 12.48 |
| median edit, s | 1.20, 0.66, 1.07 | 5.60, 1.03, 0.80 |
| slowest of 12 edits, s | 7.73, 3.03, 3.36 | 13.25, 4.03, 2.64 |
| draining 80 switches, s | 13.11, 7.50, 7.99 | 13.99, 8.49, 5.66 |
| bytes added to the worst packet, at the run's end | 3, 3, 3 | 4, 4, 3 |
| packets sent | 449,697; 453,701; 449,144 | 182,977; 156,223; 138,510 |
| packets lost | 8, 4, 26 | 0, 0, 0 |
| switches killed; frozen | 2, 3, 5; 4, 5, 3 | none |
| longest outage, ms | 44, 2, 115 | |
| edits during crashes: median; slowest, s | 5.21, 2.86, 2.20; 7.76, 3.34, 2.89 | |
| edits during pauses: median; slowest, s | 4.89, 1.84, 1.86; 7.59, 2.49, 3.17 | |
| waited for the host, s | 247, 1, 1 | 228, 1, 1 |

The host was busy during the first pair, which makes the old range too wide to show a slowdown. The new code was slower on all four times in the third pair.
For that reason, and because more fixes had come in, a second series followed.

## Second series: 17163bac, with a gap of 1.5 s

Three figures are seeds 504, 505 and 506. Bold marks a row whose median is above the old range.

| | 17163bac | 6592c82d |
|---|---|---|
| faults | 0, 0, 0 | 0, 0, 0 |
| 60 first deployments, s | 17.62, 15.43, 12.70 | 25.40, 12.82, 15.04 |
| median edit, s | **0.73, 1.11, 1.03** | 0.78, 0.69, 0.98 |
| slowest of 12 edits, s | 2.93, 2.93, 2.59 | 4.53, 3.44, 3.52 |
| draining 80 switches, s | **7.75, 9.79, 8.41** | 6.47, 6.10, 7.89 |
| bytes added to the worst packet, at the run's end | 3, 3, 3 | 3, 3, 4 |
| packets sent | 279,418; 326,317; 269,117 | 117,757; 113,637; 112,680 |
| packets lost | 2, 3, 6 | 0, 0, 0 |
| switches killed; frozen | 2, 3, 2; 2, 2, 2 | none |
| longest outage, ms | 79, 3, 72 | |
| edits during crashes: median; slowest, s | 4.06, 2.50, 2.48; 6.16, 4.15, 3.14 | |
| edits during pauses: median; slowest, s | 2.76, 2.63, 2.17; 3.69, 4.73, 3.59 | |
| waited for the host, s | 72, 47, 1 | 68, 9, 30 |

## What the figures show

- Of 2,227,394 packets on the new code, 49 were lost. Each was sent within 1 s of one of the 35 switch failures, and Tasuki's drop counts covered them.
  None was wrong or delivered twice. The checker judges registers' counts only until the first failure, so these runs say nothing of registers through a fail-over.
- The new code drained more slowly in four pairs of six, and in all three of the second series.
- Its median edit was slower in three pairs of six, its slowest edit in one, and its first deployments in two.
- The medians are over the workload's first 12 edits, so they do not compare with medians over 25. The old commit shows as much: about 0.8 s here, and 2 s there.
- The bytes are read after 36 edits on the new code and 12 on the old, so 3 against 4 is no measured gain.
