# One revision for each packet

> **Superseded in part.** An edit now [keeps written rows by default](writes-are-a-difference-from-the-file.md), with no `keep_entries`.

**The problem.** The commonest edit is one table entry, and it took 6.6 s on a table of 50,000 rows, since it
resubmitted the whole deployment. Writing in place would be fast, and wrong. A packet runs its segments one after
another on different switches, so it could meet a write on the second and not on the first. That is visible even
with single-row writes: the splitter repeats some tables in several segments, and a packet that is delayed between
two segments would meet a later write without an earlier one.

So each packet needs a snapshot. The question is how the later switches learn which one.

| design | bytes | messages for one write | what ends the old state | a paused switch |
|---|---|---|---|---|
| A generation for each write | 0 | install, commit and close on every node of the routes, backups included | closing | fine |
| Hold the ingress, drain, write, release | 0 | the same drain | the drain | stops the tenant's traffic |
| Aligned barriers, as in Flink | 0 | one on every edge of the routes; packets wait at each join | the barrier | holds packets at joins |
| Two epoch bits in the tag | 0 | two to each host concerned, and a proof that an epoch is empty | that proof | blocks the third write after it |
| The revision in the packet | 4 | two to each host concerned | time, checked | fine |
| **The revision on the link, when it changes** | 0 | the same, and ten bytes on each link in use | time, checked | fine |

**Epoch bits were the first plan, and failed twice on paper.** The tag has 16 bits, and one marks packets beyond their
demand. Two more would leave 8,192 tags for a switch with 16,384 route entries. Worse, an epoch can be used again only
when no packet has it, and the only proof that we have of that is a marker through the whole graph. Counting at the hosts
does not do, since packets are dropped in between. That is the barrier's cost again: at 3,000 writes a second over routes of
a hundred nodes, some 300,000 messages a second in Python. And a packet may be buffered for 20 s, for which writes would stop.

**What we chose** gives the packet a whole revision, and run-length codes it on each link. Nothing needs to prove that
old packets are gone. Switches keep old rows for 30 s, and a packet that is older still is recognised, dropped and counted.
So the clock decides only how much memory is used. Transit switches do their part in the packet loop, and Python hears nothing.

The honest cost: a marker is ten bytes on the wire, though no part of any frame. A flow with fewer packets than its
tenant makes writes pays one for each packet, and where two paths join the markers alternate for a millisecond or so.

## Smaller choices

- **Who stamps.** The endpoints would be the obvious place. But the first segment's copies are as good, since a packet
  has met no table before, and there are two of them instead of one for each port. A program that is not split then
  needs one message to each copy, and no second phase.
- **A silent host.** We wanted to go on without it, and have it notice that it is behind. It cannot: a copy of the first
  segment that was paused for half a second wakes up with packets in its socket that entered after the answer. So writes
  wait until the planner has replaced the generation, and no new mechanism decides who is dead. Measured on a loaded
  machine: 0.3 s for a killed host, and 1.4 s for a paused one.
- **Catching up.** A new host must be able to run resumed packets, which have old revisions. So it gets the log and no
  snapshot. That made compaction a pure function of the log, and `keep_entries` free: the new version shares the log.
- **Compacted records forget deletes.** A replica that stopped before a compaction must therefore start again. The floor
  rises only once every host in use is past it, so that never happens to one that carries packets.
- **An undo** keeps the present entries only if they have been written to. Always keeping them would make it impossible to undo an
  edit that changed nothing but entries.

The simulator checks this with the real `Writer` and feeds (`tests/simulator/writes.py`). It catches each of five planted
faults, among them stamping early, committing a generation that lags, and forgetting a buffered packet's revision.

## Looking up written rows

Nanoseconds for one lookup among 20,000 rows, on a loaded machine. The first design copied a table into one hash table for each
mask at its first write ("writes: entries are written in place, and each packet meets one revision").

| | as submitted | after ten writes: copied | ended in place | all rows written: hashed | with bit vectors |
|---|---|---|---|---|---|
| exact | 60 | 220 | 54 | 54 | 73 |
| longest prefix | 600 | 320 | 570 | 550 | 640 |
| access list | 85 | **100,000** | 110 | **95,000** | 2,200 |
| random ternary | 1,100 | **437,000** | 1,200 | **415,000** | 1,400 |
| ranges | 170 | **112,000** | 215 | **146,000** | 1,300 |

One write would have made a tenant's access list a thousand times dearer for its whole switch. No test of correctness shows that.

## What went wrong

- **A dead rack stopped its tenants' writes for good.** An endpoint that is out of reach with its switches may still be
  admitting packets, so its generation was waited for. The simulator heals every fault, and never noticed. Now it is waited for
  only if every segment has a copy out there too.
- **Keeping 300,000 entries deposed three leaders in a row.** A table that had only been resized counted as changed, and its rows
  were checked in one turn of the loop. That edit now takes 0.08 s, and a real check goes in steps.

## Speed, and what is missed

`python -m benchmarks.writes.speed kestrel --pps 100000`, with etcd on 32 cores: one run, of "writes: a small write skips
FastAPI's layers, and a deployment stays open". It began right after the 60 first deployments, so better splits were being
sought and rolled out throughout.

| | measured | target |
|---|---|---|
| one write to 50,000 rows | median 12 ms, **p99 65 ms** | p99 50 ms |
| batches of 1,000 | **12,800** rows a second one at a time, 20,800 four at a time | 20,000 |
| 60 tenants at once | **about 1,100 a second at most**, with queues of seconds | 3,000 at a p99 of 100 ms |
| a million rows | load in 49 s; one write then has a **p99 of 78 ms**; no packet of 19.5 million lost | 60 s, 50 ms, none |

The leader's one process is the limit. The planner's thread had a quarter of it, and each of a write's events waited a millisecond
for the interpreter's lock meanwhile. That wait is now a fifth as long and the planner's steps are cheaper, which this run predates.
On a small fabric 30 tenants reach 2,400 writes a second, at 370 µs of the leader each, about half of it in the HTTP server.
So 3,000 on 1,200 switches probably needs the `Writer` in a process of its own. It has no I/O, and needs only the generations, the
store and the controllers.

## Details that entries.md leaves out

They hold as of 0.7.0. [The manual](../../docs/reference/entries.md) has the rules that they refine.

```
client ─▶ decide ─▶ store ─▶ feed the segments that have the table ─▶ stamp on the first segment ─▶ answer
```

1. The leader keeps the entries in memory (`tasuki.entries`), and decides each write at once. All that any tenant
   has written since the last commit goes to the store in the next one, as a **record** in each deployment's log.
2. Records are **fed** to the copies of the segments that they concern. A switch keeps each row with the first and
   last revision that meet it, so the new rows change nothing yet. An old row takes no room from `max_size`.
3. Once every later segment has a revision, the copies of the first segment are told to **stamp** packets with it.
   Each later segment looks its tables up as of the packet's stamp. When all of them stamp it, it is live.

A packet's revision is not in the packet. A link says it with a ten-byte **marker**, and only when it differs from
that of the last packet with the same tag. So a write costs about one marker on each link that the tenant is using, and
a deployment that is not being written to costs nothing. Inside a node the revision stays beside the packet, also
while that is buffered.

A version that starts from its file alone begins a **lineage**, and those that keep its writes share its log. The log is also
what a new host catches up from. Routes over that host are not committed until it has caught up. `writes/feeding.py` has the three
rules that make this safe.

A log is only true of the entries that it was written over. So an edit that changes a table's rows, its keys or its parameters, or makes it smaller,
gets a **branch**: a copy of the log in which that table starts from the new file, with its written rows written again
(`entries/merging/`). Its hosts are fed the written rows again. What a version starts from is decided in its deployment's turn
(`control/leading/merging.py`), and writes made meanwhile go to the branch too.

A new leader asks each deployment's hosts for their revisions before it takes a write. If one has more than the store, the store is
an old copy, and the leader changes nothing more.

What has been live for 30 s is **compacted** to each row's last change, so the store grows with the entries and not
with the writes. Switches then forget the older rows. Once a tenant has 64 MiB of them, its deployment with most gets new routes, and forgets them as soon as the old routes have closed. The 30 s start again while a switch buffers the deployment's packets. A packet that is still on its way with an older revision
is dropped and counted as `too_late`, never run wrongly. The log is in the store's ledger, so backups and
`tasuki store verify` cover it.

### How it works

A write is appended to the deployment's log in the store, so backups and `tasuki store verify` cover it. It then goes to the switches that have the table,
which keep the old rows beside the new. Once all have it, the first segment gives new packets the new revision, and later segments look their tables up as of that.

After 30 s the log is compacted, so the store grows with the entries and not with the writes. Switches then forget the old rows, or sooner once a tenant has 64 MiB of them.
A packet that is still on its way with a forgotten revision is dropped and counted as `too_late`, and is never run wrongly.

[The journal](one-revision-for-each-packet.md) has the steps and compares the other designs, and [another entry](writes-are-a-difference-from-the-file.md) the ways to merge.
