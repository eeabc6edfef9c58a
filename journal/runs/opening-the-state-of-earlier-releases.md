# Opening the state of earlier releases

The real 0.3.0 (6951e5d) and 0.4.0 (6592c82d) each ran the examples' fabric, and left a state folder and a backup. 0.5.0 opened each folder, and restored each backup to a new cluster.

## What the state held

- Ten deployments, of up to three versions, and a deleted one. Five are the examples, with multicast groups, clone sessions and a meter. One has 24,000 rows, and one a single copy.
- Inserted, modified and deleted rows. Registers written by packets and by a controller. Counters, direct counters, and direct meters with spent buckets.
- A paused edit that resizes a metered table, with a write made during the pause.
- A drained switch, a drained link, and a tenant with quotas, senders and a rotated token.

## What was compared

Every version's document, every row and revision, cells, counts, rates, drops, the audit trail, the drains, and what the tenant's token shows.
Packets then had to get the same rows, colours and bytes, and each flow's next count. They were sent again after resuming and undraining, after three edits, and after five undos to a version of the old release.

## Results, at 2a471ea2

| release | ended by | store | the folder | the backup |
|---|---|---|---|---|
| 0.4.0 | a planned stop | SQLite | whole | whole |
| 0.4.0 | killing every process | etcd | whole, but for registers | the same |
| 0.3.0 | a planned stop | SQLite | whole, but for 1 | the same |
| 0.3.0 | a planned stop | etcd | whole, but for 1 | none: 0.3.0 cannot back up a stopped etcd |
| 0.3.0 | killing every process | SQLite | whole, but for registers, counters, 1 and 2 | the same, without 2 |

Each lost register and counter was reported. A backup that is restored to a new store reports losses even where there are none, as the manual says.

1. The paused edit refilled its direct meter's buckets, once, when it was resumed. 0.3.0 had given the resized buckets a new register, and the migration joins only the tenant's own registers.
   Rates are kept, so it costs one more burst. Not mended. The changelog names it.
2. Three deployments showed 8 to 12 packets as `switch_failure`, although all had been delivered 8 s before the kill. That count may be too high. The cause was not traced.
