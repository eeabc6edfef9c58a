# Rows stay in the leader, and give way to edits

## The problem

With a million rows an edit of code took 2.9 to 4.1 s in the cluster. A neighbour's edit took nearly three times as long while a tenant wrote, and
at times 2.5 s. A load balancer learnt 2,000 connections a second. The obvious remedy was to serve entries, P4Runtime sessions and inspection
from processes of their own.

## Why not processes of their own

This was weighed on a profile, and not built. Of the leader's time in a load over HTTP, deciding the rows was 40%, and over P4Runtime 47%, with 17% more for idle
time-outs. Much of the rest moves bytes: from the one port that tenants connect to, into the store's one chain of writes, and to the controllers. A process
that took only the decisions would leave that in the leader, and add a copy each way. To take it too, each process needs its own fence in the store,
its own way to the switches, and a port.

A release's nodes must also not hear of it before the writer has (`Entries.follow`). Across processes that is a round trip in every step of every edit.
And the long waits were not for the leader's thread at all. They were for two locks in front of the store.

The price of staying: all tenants together get about 200,000 rows a second, and the pacing and gRPC's plumbing remain. A second writer is the way beyond that.

## The roofline

An edit has 1 s of outage and about 0.2 s of steps with no rows. A host then has to touch 60 to 140 MB of fresh memory for a million rows, which alone
took 0.2 s here. Sending it the rows during its outage would hide that, but a switch that is being reprogrammed takes no writes.

## What each change gains alone

A million rows, on three shared cores of a 2.1 GHz Xeon or on twelve, one run each. The machine's load changed by half between runs.

| change | what | before | after |
|---|---|---|---|
| A file's rows are a blob of their own | the leader's CPU for an edit of code | 1.5 s | 0.8 s |
| the same | a second trace | 0.35 s | 0.04 s |
| Edits with many rows send a draft | from the submission to the outage | 0.51 s | 0.08 s |
| Chunks are laid out unopened, and a bank's words are not pickled | loading a bank of five-tuples | 1.73 s | 1.03 s |
| Changes are laid out encoded, counters' slots are native, and rows are prefetched | applying a log of them | 2.43 s | 0.91 s |
| Shards are found natively, in the encoded changes | dividing that log | about 3 s | 0.19 s |
| Native positions, and a memo | dividing 900,000 routes of one VPC; again | 5.0 s; 4.5 s | 1.7 s; 0 |
| A sample sort | a leader's first look at those | 17 s | 1.5 s |
| One lookup for an insert | deciding and encoding | 1.34 s | 0.9 to 1.2 s |
| Large blobs are put out of turn | a neighbour's worst edit beside a first version | 1.8 to 3.1 s | 1.0 s |
| Work on rows rests while the reconciler is busy | a neighbour's median edit beside a load; alone | 303 ms; 115 ms | 168 ms; 142 ms |
| Plain digests are encoded as bytes, so their limit could rise | connections learnt a second | 2,000 | 20,000 |

Resting costs a load a quarter of its rate beside a neighbour that edits three times a second.

A large commit of writes is now staged. It was built after a neighbour waited 1.9 s while a log was due for compaction. In a later run the worst was 0.3 s.
The rate of bytes held five-tuples to 170,000 a second by arithmetic, so rows that fill a table no longer count for it.

## What lost

- **Compressed feeds** (2a54c094). Catching up went from 1.33 s to 1.16, but the leader's CPU for a load rose from 1.75 s to 1.99. Taken back.
- **Storing an edit's segments before its rows**, so that the outage need not wait for those to be read back. It was written, and drafts made it needless before it had run.
- **Not reading back large blobs that the store has.** It would save 0.3 s where no switch is idle. An acknowledgement could then rest on a damaged blob. Not built.
- **A native table for the leader's rows.** Dictionaries are a sixth of a load. But a listing and a search for time-outs would then make two objects for each row in one step. Not built.

## Wrong guesses

- Finding homes natively, and sorting the decoded changes in Python, still took over 1 µs a row. Decoding and encoding were most of that.
- An idle EPYC was expected to be twice as fast as the busy Xeon, and so to meet the remaining targets. It was hardly faster.
- A neighbour's remaining worst edit of 1.0 s beside a first version was taken for a stall. It is the same with 80,000 rows, and is probably that version's outage.

[The runs](../runs/a-million-rows.md#after-rows-gave-way-to-edits) have the whole system.
