# Outside checks of 0.7.0

A model ran these on six cores of a busy machine, with ten or more clusters at once at times. So no time here says anything of the system. The scripts are outside checks, and are not in this repository.
None found lost data or a wrong packet. One run lost packets, and had not counted them: see the leaf, below.

| check | at b860b839 | at 940775a6, the release candidate |
|---|---|---|
| 294 reproductions of known bugs | 293 right, 1 could not tell | 287 right, 3 failed, 4 could not tell |
| The 11 of them about lost or repeated state, five times each, four of those at bf124a49 | 55 of 55 | 11 of 11 |
| 21 checks of hostile tenants and strangers | 18 held | 18 held |
| Racing tenants and all nine kinds of fault, on 72 switches for 120 s | No breach in 244,658 packets | No breach in 246,208 packets |
| Random histories against an exact model, seeds 101 to 104. Three begin on 0.6.0. | No alarm, through 29 restores | not run |
| Machines in network namespaces, seeds 201 to 203 | 61 episodes and 410,952 packets. One alarm: uvloop logged a write to a closed TLS connection. | not run |
| Folders and backups of 0.6.0, on SQLite and on etcd | 2 folders and 4 restores, whole | 2 folders and 2 restores, whole |

## What failed

The table counts first runs. Later runs were made to find the cause, and replace none.

| check | failure | cause |
|---|---|---|
| A replay beside 2 million rows | It passed 120 s twice, and took 74 s once. | It decoded every row of both versions, to index rows that can be looked up where they are packed. Mended: 24 s. |
| What a tenant may do, on both commits | A tenant could make a named token, and nest 450 operators. | The check predates both. A copy requires that the token is the caller's own and touches no other, and that 1,025 operators are refused. They were not, by one. Mended, and the copy passes. |
| A victim beside a large demand (b860b839), and beside a flood (both) | Packets came over 1 s late. None was lost. | Probably the shared cores: each passed with more of them. |
| A victim beside a flood of edits (940775a6) | The same, and again in a second run on shared cores. | Probably the shared cores: it passed beside three other clusters. |
| Ended streams, and 32 large batches (940775a6) | A write took 2.1 s, and 4 batches passed 150 s. | Probably the shared cores: both passed beside fewer clusters, the batches in 128 s. |
| Idle time-outs (940775a6) | Twice it could not tell. | Its two passes over the rows took longer than their time-out of 10 s. It passed at a higher priority. |
| Counts after a crash beside a frozen rack (940775a6) | Twice it could not tell. | In one of its four attempts the crash lost no packet, which it needs. Those before were right. |
| A leaf that loses its uplinks (940775a6) | All 2,000 packets that were sent 30 to 50 s after the cut were missing, and in no count of drops. An edit did not go live in 40 s. | Not traced, and its logs were not kept. Ten clusters shared the cores, and its links pass through one Python process. Six more runs were right, one of them beside busy loops. It stays a known issue. |
| A cut-off controller, and a restore of a stopped etcd (940775a6) | Their clusters did not start in time. | They ran beside that leaf. Both passed beside fewer clusters. |
| The histories | They expected a restore to give version numbers again. | A copy requires the number after the highest that was given. |

## Opening 0.6.0

The real 0.6.0 ran eight deployments, with up to six versions. It had tenants with quotas and ended tokens, rows from files and written rows, registers, counters, meters with half-spent buckets,
multicast groups, clone sessions, two versions behind a pause, and a drained switch and link. It ended with a planned stop.

164 documents of the API and of P4Runtime were compared. Packets then had to get the same rows, colours and next counts, also after a resume, an undo to a version of 0.6.0, and an edit.
A restore to a new store reports losses where there are none, as the manual says. So does a restore of a running cluster's backup after a restart, in `count_gaps` and the counters' `losses`.

At b860b839, all 80 commands and 65 API operations of 0.6.0 still had their options and keys, and all 54 metrics were there. Its tutorial and guides ran as written, and so did 19 commands of its client. Five waiting digests outlasted the upgrade.
