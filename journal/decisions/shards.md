# A row's shard follows from the table's rows, and a directory steers packets to it

## The problem

A cloud gateway (a million routes, two million exact rows) and a load balancer (ten million connections) were refused: one switch holds
73,728 of those routes. Cut up by hand, by VPC, the gateway had 21 segments and took 27 to 34 hops, and one busy VPC could overflow its part.

## Which shard has a row

These were weighed on paper. Only the last was built.

| option | why not |
|---|---|
| A hash, with spare room | Skewed keys overflow a shard. A CRC is linear, so colliding keys are easy to come by. It does nothing for prefixes in one VPC. |
| Any shard with room, and the ranks compared across shards | A rank crosses every link, and actions must wait for the last shard. A row that loses later has already been counted and metered. |
| The shard is stored with each row, or the log is stored by shard | The number of shards depends on the fabric and is known only after the merge of an edit. Every new split would need a branch of the log, and the store a migration. |
| **One order of rows, with an interval for each shard, as a function of the present rows** | It moves rows when a shard is full. |

Since placement has no history, nothing is stored for it. The store, merging, undo and both APIs did not change, and an edit that
changes the number of shards needed no code. The leader derives a second log in memory (`writes/sharded.py`).

What the moves cost, filling 100,000 rows into 14 shards of 7,650, in random order and batches of 500, on a busy machine:

| keys | moves for each insert: in a row, steered | µs for each insert: in a row, steered |
|---|---|---|
| exact | 0, 0 | 0.5, 2.9 |
| prefixes in 1,000 VPCs | 0.03, 0 | 14.3, 2.9 |
| prefixes in one VPC | 3.2, 3.3 | 18.5, 19.5 |

The leader keeps only a count for each shard until one is overfull, and from then on a sorted list of all rows. The 14.3 µs is a run in which
that happened near the end, and the 2.9 beside it one in which it did not.

## How a packet passes a row of shards

Bytes carried on the gateway's cuts along its 14 shards of routes, without the tag:

| | cuts | worst |
|---|---|---|
| A miss leads to the next shard (1d6af353) | 3 4 7 8 8 8 9 9 9 10 10 11 11 11 | 11 |
| **Each action sets a flag, which each shard tests** (87259038) | 3 7 7 … 7 | 7 |
| Shards only note the action and its arguments, and it runs after the last | 3 7 7 … 7 | 7 |
| The same, with all actions' arguments in shared fields | 3 8 8 … 8 | 8 |

The wrong guess was that the compiler would merge the outcomes of nested shards. It carries one for each. With the flag, ten million
routes in 136 shards also carry 7. Running the action late gained nothing on the worst cut of either program.

## Steering

`python -m benchmarks.shards`, on `kestrel`'s empty fabric with 50,000 packets a second, one run each:

| | segments | hops: mean, most | bytes added | Mbit/s reserved, over all links | route entries |
|---|---|---|---|---|---|
| gateway, in a row | 18 | 19, 19 | 9 | 1,908 | 476 |
| gateway, steered | 20 | 8.1, 9 | 6 | 3,563 | 658 |
| load balancer, in a row | 11 | 11, 11 | 3 | 1,036 | 244 |
| load balancer, steered | 12 | 5.2, 7 | 2 | 3,509 | 536 |

On a Clos of 88 switches the load balancer goes from 15 hops to 5.2. Steering wins on hops and bytes, so a cluster uses it wherever it can.
It pays with reservations: all packets may want one shard, so every shard's links have room for all. Reserving an even share would have
made a hot key a cause of drops.

- **Short cuts along the row** were the first idea, since plans would have stayed as they are. They need the same layout on every cut that is
  skipped. Only 5 of the load balancer's 10 shards came out alike, since the search repeats tables where it likes.
- **One template** is compiled instead, and copied for each shard. The search is shown it as filling a switch, which was all that it needed to know.
- **A directory of ranges**, and not the hash alone, picks the shard. So the boundaries can still give way, in the same revision as the rows.
- The directory has no result that the program reads, so the compiler first dropped the work for its key. A direct counter, which is taken
  off again afterwards, keeps it.
- The simulator (`--kind forked`) failed 10 of its first 48 seeds: the linear programme that spreads a detour wrote routes without forks. It
  and the thorough search are now not used for such chains. That is the open weakness on a fabric that is nearly full.

Ternary and range rows stay in a row, since a packet's matches can be in any shard.

## Arrays

Slices are fixed ranges of cells, each a register of its own, so growing or shrinking is an ordinary hand-over. Counters report under the whole
array's name and index, so their totals never see slices. A wider cell needs shorter slices, and no hand-over moves cells between registers.
Cutting the added bits into further registers would have made a controller's read or write of one cell two steps. That edit is refused instead.

## At full size

Steered, on real processes: a Clos of 52 or 36 switches that reprogram in 0.2 s, on two shared cores, with SQLite. One run each, with rows
written over HTTP. Probes were compared with the unsplit program throughout.

| | rows | loading | edit of code | drain of a shard's host | `trace` | probes: right, wrong, lost |
|---|---|---|---|---|---|---|
| gateway | 3 million | 75 s | 0.9 s | 0.9 s | 0.2 to 0.3 s | 596, 0, 0 |
| load balancer | 10 million | 220 s | 1.4 s | 3.4 s | 0.1 to 0.5 s | 756, 0, 0 |

Each run ended with the crash of a shard's host. The gateway's drained shard had 70,000 rows, and the load balancer's a million.

At 5,000 packets a second, the gateway took 250,000 routes in one VPC, went from 14 shards to 7 (in 12 s), and had a host drained, with no
packet lost or wrong. The crash of a shard's host then lost 28 of the run's 133,708 packets, and 28 were counted.

## Details that shards.md leaves out

They hold as of 0.7.0. [The manual](../../docs/reference/shards.md) has the rules that they refine.

Rows are kept in one order, and each shard has an interval of it. The order begins with a hash of the exact keys, which gives each row a
*home*. When a shard is full, the boundaries of the intervals give way, and rows move to its neighbours in the same revision as the write.
So a write that finds its home full costs up to one move for each other shard.

- **In a row**, rows with the same exact keys are in order of precedence. So no shard before the winner's has a row that matches.
- **Steered**, rows are in the order of their keys. A small *directory*, in the segment before, has the boundaries, and sends the packet
  to the port of its shard. A prefix that reaches across a boundary is copied to the next shard.

All of that follows from the table's present rows alone. The store has the whole table, and nothing about shards but their number and size.

### Limits

| | |
|---|---|
| A steered table on a fabric that is nearly full | Its hosts and detours get no [thorough search](../../docs/design/placement.md#hosts). If no place is found, its shards are tried in a row. |
