# A deployment as one P4Runtime switch

> **Superseded in part.** Packet-ins now wait in [a queue with a cursor for each role](controller-queues.md).

Every P4 user has a P4Runtime controller already. Writes to entries are [their own story](one-revision-for-each-packet.md).
This is about the rest: where a controller connects, what it is told when the leader changes, and how counters,
registers and the CPU port come to look as if they were on one switch.

## Where it is served

| | for | against |
|---|---|---|
| A port for each deployment | A stock controller needs nothing | It has no place for a token, and ports must be handed out and stored |
| One more port on each orchestrator | Plain | Every state folder, cluster file, firewall and `--api` option gains an address |
| **The API's own port** | The same addresses, token, certificates and bounds on strangers | Ten lines that look at a connection's first three bytes |

We built the third. Only gRPC comes to that port in HTTP/2. Under TLS the server offers `http/1.1` before `h2`, so a
browser gets the first and gRPC, which offers nothing else, the second.

gRPC has no redirect, so an orchestrator that does not lead must pass calls on. `tasuki connect` must do the same, so
they are one class. It has a connection to the leader for each controller. One shared connection was the first plan, and
was dropped on paper: a controller that stops reading would fill HTTP/2's window for everyone behind the same relay.

## Arbitration is not stored

A write from a deposed primary must fail, also just after the leader has changed. Storing the highest election id would
do that, at the price of a commit for each bid. It would also never forget: finsy bids 10, p4runtime-shell and the
tutorials bid 1, and a deployment, unlike a switch, is never restarted. So whoever had once tried finsy could never use the
shell. `simple_switch_grpc` keeps no past id at all.

So the id lasts as long as any call to the deployment is open, and a relay that resumes a stream brings along the highest
that it was told. That leaves two gaps, both of which the specification allows a switch that restarts: a stranger to the
old leader that bids first at the new one, and a primary that was deposed an instant before the leader died, and had not heard.

## Counters

**A wrong answer that was already there.** A direct counter's cells were numbered in the order in which one switch first
held each match. Two copies with different histories numbered them differently, and the leader added them up by number.
Two entries that differed only in priority shared a cell. Now a cell's number is a hash of match and priority, so totals,
tallies and copies add up by entry with no change to what is stored. It has 53 bits, for JSON's sake: a table of a million
rows has two that collide once in 18,000 tables.

**Writing one.** To reset every copy needs every copy, and a drained or cut-off switch would come back with its old counts.
A write instead adds a correction to the deployment's totals. The first design stopped there, and would have gone negative
after a crash, since a crash loses what a running copy has counted and the correction stays. So the write also saves what it
read from each copy, in the same commit.

An insert is such a write, since an earlier entry may have had the same cell. It asks the copies for those cells only, and
commits nothing if they are 0. That round trip is what a direct counter costs a write (below). A cell named by the
entry's *insertion* would need none, but rows of an entries file have no such name that lasts through an edit. An insert over
HTTP does not pay it, and takes up the count that its entry had before.

## Registers

A write goes to the owner, and is made only if a packet would be run on those cells at that instant. It is then stamped
and exported as a packet's write is. So hand-overs and standbys needed no new case, and during a hand-over the leader waits.
Storing register writes like entries was rejected: packets overwrite them, so a replay after a crash would be wrong more often than the loss.

## The CPU port

It is an ordinary port, at the first port's endpoint, with no VNI. So backups, drains, closing and the accounts cover it
unchanged. Taking packet-ins off at the last segment's switch would save a hop or two, but there are several such switches,
and they move.

Packet-ins are pulled, by a long poll, and only while a controller has room. Pushing them would need queues, limits and
counts in the controller and in the leader too, whose counts are not stored. Pulled, they can be dropped in one place only.

## Figures

`python -m benchmarks.p4runtime.speed`, through `tasuki connect`, on SQLite, with a load of 70 to 100 on 32 cores. The wall
times are therefore far too long, and the leader's processor time is the better guide.

| | median | leader's processor time |
|---|---|---|
| one row | 12 ms | 3.9 ms |
| one row, with a direct counter | 27 ms | 5.9 ms |
| 1,000 rows | 83 ms | 28 ms |
| 1,000 rows, with a direct counter | 115 ms | 37 ms |
| reading 20,300 rows | 525 ms | 363 ms |
| a packet out, through the chain, and in | 6 ms | 1.1 ms |

## What the stock switch taught

Random operations found three mistakes of ours. p4c adds `NoAction` to a table with a profile as default-only, and we had
refused it as a member. A missing entry at priority 0 was `NOT_FOUND`, and a default entry's count could not be set to 0. They also found
[twenty-odd places](../../docs/reference/controllers.md#where-simple_switch_grpc-differs) where `simple_switch_grpc` departs from the
specification. The worst gives the right status and leaves half a group behind, so the check compares whole states after
each failed write to a group. It first emptied both switches whenever they had parted, and then no table ever filled. Now it
repairs the stock one.

The tutorials' 13 PTF tests pass unchanged, also on switches of one table each, with two empty tables added so that there
is something to cut. They wrap the program in a message that has long been deprecated, which is why the device config may
be either. finsy finds a switch's ports by gNMI and floods to none without it, which is why there is a little of that.

## Details that controllers.md leaves out

They hold as of 0.7.0. [The manual](../../docs/reference/controllers.md) has the rules that they refine.

- A derived P4Info takes `optional` keys for ternary, and headers named `packet_in` and `packet_out` for the controller's. A digest's members have their own names if the program is a .p4 file, and else those of the fields sent.
- `VERIFY_AND_COMMIT` starts the counters from 0. Over HTTP the old counts are shown until traffic flips to it.
- An edit may replace a config that `VERIFY_AND_SAVE` saved. Rows and counts that were written since the save stay as written, so those rows must be able to [follow](../../docs/reference/entries.md#rows-follow-their-table).
- If one batch deletes and inserts a row, the new row counts none of the old row's packets.
- The counts of rows that no version has any more are forgotten once a counter has more than
  4,096 cells, and two for each row. Until then, a row that comes back over HTTP or with an edit goes on from its old count.
- **Registers** are read and written at their owner, between two packets. A write is replicated and handed over as a
  packet's is, and so one that was answered [outlasts a crash of the owner](../../docs/reference/promises.md#registers-and-counters) if `copies` is above 1. During a pause, a read is of the register that serves. It is `FAILED_PRECONDITION` to write a register
  that the waiting version clears, reshapes or presets anew, or to read cells that only the waiting version has.
  Reads and writes are answered once the standby or the arbiter has the cells, or as `UNAVAILABLE` after 10 s. A write also waits until the owner has synced it to its disk. One that ends as `UNAVAILABLE` may have been made. Its repeat is not made again, however late: beside its cells, a register keeps the keys of the last 16,384 writes whose outcome was never stored, and of the last 16,384 others. So never use a key again for the same register write.
- A new stream's bid for the awaited id is answered once the holder has been awaited for 4 s.
- If a pause comes only after the edit's acknowledgement, a value set's write waits for the resume.

Where Tasuki follows `simple_switch_grpc`, whose server is p4lang/PI:

| Tasuki | in PI | who relies on it |
|---|---|---|
| Election ids are forgotten with a deployment's last call. The specification keeps them until a restart. | `pi_server.cpp` knows only the ids of open streams. | The P4 tutorials' library always bids 1. It could never write again once finsy had bid its 10, or p4runtime-shell its 2^64. |
| A packet-out's missing metadata is 0. The specification drops the packet. | `packet_io_mgr.cpp` does the same, for its clients' sake. | The ONOS application of ONF's NG-SDN tutorial leaves its header's padding out. |
| A `Read` with a `role` also returns what other roles wrote. No role's config can divide the entities. | `pi_server.cpp` never looks at a role. | finsy puts its role in every read, so a monitoring role would see nothing. |

### Without `tasuki connect`

| metadata | |
|---|---|
| `idempotency-key` | Optional: a write or a pipeline that is sent again with the same key takes effect once, and gets the same answer, even if that was an error. Only a call that failed as a whole is judged afresh, if it comes with another election id. Keys are kept as for any [write](../../docs/reference/entries.md). |

### What each call does

**`Read`** sees the entries of one moment, and all of a `Write` or none of it. It takes all of the specification's wildcards and filters. The bits that a key's own mask hides are ignored, and read as 0. A row from an entries file may have priority 0, and a clone session id 0, which
P4Runtime lacks: they can be read, modified and deleted.

| action | |
|---|---|
| `VERIFY_AND_SAVE`, `COMMIT` | The first submits and pauses the rollout in one step, and any commit resumes it. `COMMIT` is `NOT_FOUND` if a pause holds only edits. The version starts afresh as with `VERIFY_AND_COMMIT`, and its registers cannot be written before the commit. Unlike on one switch, a write in between [also applies to the version that serves](../../docs/reference/entries.md#writes-and-versions), and must fit it. An edit or a `RECONCILE_AND_COMMIT` before the `COMMIT` replaces the saved config, and starts from the rows, cells and counts that serve. What was written since the save stays, so those rows must be able to [follow](../../docs/reference/entries.md#rows-follow-their-table). |

**Counters** are sums over all copies, and last through moves and edits. A direct counter belongs to its entry's match and
priority, and starts from 0 when the entry is inserted here, even if the same batch deleted it. It does not count misses. A switch that crashes takes with it
[the latest counts that nobody has read](../../docs/reference/promises.md#registers-and-counters). While a copy is silent and not known to be dead, reading or setting a counter is `UNAVAILABLE` after 3 s.
An `INSERT` goes ahead all the same. A row that comes back over HTTP or with an edit may go on from its old count.

**Registers** are read and written between two packets. A write is replicated and handed over as a packet's is, so one that was answered
[outlasts a crash](../../docs/reference/promises.md#registers-and-counters) if `copies` is above 1.

- A read or a write is answered once the [standby or the arbiter](../../docs/reference/glossary.md#registers) has the cells, and a write once it is also on disk. After 10 s the call is `UNAVAILABLE`, and a write may have been made.
- A repeat of a write is not made again, however late, within the last 16,384 keys. So never use an `idempotency-key` again for the same register write.
- During a pause, a read is of the register that serves. It is `FAILED_PRECONDITION` to write a register that the waiting version clears, reshapes or presets anew, or to read cells that only the waiting version has.

**Arbitration** is the specification's, with roles. Each role's primary gets every packet-in. A role's config may be
Stratum's `P4RoleConfig`, with `receives_packet_ins` and `can_push_pipeline`, and each bid of its primary sets it, or clears it. The highest election id is remembered for as
long as any call to the deployment is open. A bid for an id that is taken waits 2 s for its holder to leave, so a controller may
reconnect at once.

**When the leader changes**, `tasuki connect` opens the stream again, repeats its bid, and repeats the calls that were
under way, for up to 30 s. The controller sees only a delay.

- Each packet-in and each list of digests comes once, when its role's primary is back. Only a controller that has stopped reading its stream may lose some.
- Packet-outs that were under way are sent again, and each enters once. If the CPU port's rack has crashed meanwhile, or the port has moved to another rack, those that may have entered are left out, and the stream gets an error that says how many. They count as `switch_failure` and `unknown_fate`.
- The highest election ids are stored, with their roles' configs. So a backup stays a backup and a newcomer does not take the primary's place. While a primary is awaited, the others are told that there is one, and only a higher id takes over at once.
- An id whose holder has not returned after 35 s is given up. A primary is awaited for as long if its `tasuki connect` is cut off or killed.
- A call that had begun is finished even if another controller is the primary by now. If it cannot be, it ends as `ABORTED`, and may be partly made.
- A read that was half sent ends as `UNAVAILABLE`.

### Where `simple_switch_grpc` differs

| `simple_switch_grpc` | the specification, and Tasuki |
|---|---|
| It has no registers, and no atomic batches. | Both work. While an atomic batch first turns on a meter or a digest, other writes wait, and are `UNAVAILABLE` after 30 s. A pause ends the batch, and may leave a version that has them off. |
