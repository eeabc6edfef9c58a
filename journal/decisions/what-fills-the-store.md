# What fills the store

In two 64-minute soaks on kestrel, etcd's three files together went 97, 112, 130, 135, 153 MB by fifths with 564
edits, and 134, 164, 169, 169, 169 MB with 1,358. We opened a copy of one member's disk from the second.

| in a file of 59.0 MB | MB |
|---|---|
| 367 distinct requests, of 611 kept versions | 23.8 |
| splits, programs and banks of 62 releases | 8.3 |
| blobs that nothing named | 1.4 |
| the ledger, in which receipts and events are 0.1 | 1.9 |
| history since the last compaction, and etcd's overhead | 1.7 |
| free pages | 21.9 |

So there were two causes. **Requests** were two thirds of what was live, and filled only as fast as edits came.
**The free pages** were the mark of the longest wait for a compaction. That took two periods of 15 s in one
process, and etcd's log showed five changes of term with none between them, in which 17 MB was written. Each
longer run of short terms set a new mark, and the file never shrinks. Receipts, events and unswept blobs, which
we also suspected, hardly mattered.

## Sharing between versions

On those 367 requests:

| stored as | MB |
|---|---|
| each compressed alone | 23.8 |
| program and entries as blobs of their own | 20.2 |
| one in full for each deployment, the rest as zstd differences from it, at level 3 | 5.2 |
| the same with long-distance matching | 8.9 |
| **the same at level 7**, 7 ms each | **4.5** |
| the same at level 12, 11 ms each | 4.4 |

Sharing whole parts was our first plan, and gains little: nearly every edit changes the entries a little. A
difference is 1.3 kB at the median. With level 7's own hash table, a request of 19 MB that lost one entry still took
1 MB, so the table grows with the window, and it takes 2 kB.

A request is still stored in full before it is acknowledged. The sweep replaces it later, in one write, so an edit
waits for no base, and digests and versions are as they were. A store written before this shrinks by itself: the
soak's went from 35.4 to 14.7 MB live in 3.6 s of processor time, and all 1,249 named blobs then matched their
digests. So did those of a backup in the old form, and of one in the new.

## Tidying in short terms

The leader now compacts every second and sweeps every three. That needed three more changes:

- A backup was one scan, which would now outlast the history. It lists the records at one instant, reads each by
  itself, and lists again if one has gone.
- A blob stays for one sweep after it was last needed, for whoever is reading it.
- The programs of a pipeline that a switch is loading count as needed. Before, only the rarity of sweeps kept them.

We did not defragment. It stalls a member and replaces its file, and the mark is now reached early without it.
So a file that has grown stays that large, and its room is reused.

## What a review found

Tests that failed (`tests/store/test_blob_safety.py`) led to three changes:

- The full copy was deleted on trust. Now the difference must first give back the right digest, as must every read.
- A damaged or missing request ended the term of whoever tried to rewrite it, and so each leader's in turn. It is
  now logged and left, and fails only those who read it.
- A blob of more than one page, 16 MB, could outlast a second of history on every try. That ended the term, or the
  backup. The leader now puts off compacting while it scans, and a backup reads piece by piece.

One sweep of grace is also too short for a reader of several blobs on a slow machine. Such a reader now holds them.

The worst pair that we tried was two requests of the largest size, 64 MB of random hex digits that differ in one byte.
The round trip was right, but took 28 s of processor time and 1 GB, with the making of the input, and gained nothing.
Such a request stays in full, and each new leader tries it once more, in a thread.

## Before and after

`python -m benchmarks.control.store_growth WORKLOAD EDITS SEED` plays 64 minutes against three real members, with
kestrel's requests and a new term every 42 s on average. The machine was shared, at loads of 80 and more.

| edits, seed | before, MB by fifths | after, in every fifth | live at the end, before and after |
|---|---|---|---|
| 564, 1 | 118, 186, 186, 186, 186 | 64.3 | 96, 42 |
| 564, 3 | 123, 123, 138, 144, 148 | 62.7 | 101, 43 |
| 1,358, 2 | 146, 210, 212, 212, 212 | 64.1 | 107, 43 |

Only one of the three runs before shows the late rise, as one would expect of a mark set by chance. The rig's clock
is simulated, and its builds and commits are noise of steady sizes, with none of a mass failure's bursts. It does
not replace a soak.

## What the real soak added

The rig had no wiped member. In a soak the three files rose to 171 MB by the 15th minute, and then fell to 62 MB and stayed near that.
Until etcd's first snapshot, a member that returns empty replays the whole log faster than it compacts: its file had 119 MB, and
the others 22. The logs on disk also swung between 611 and 855 MB, since etcd keeps all since its last snapshot. It now takes one
every 2,000 entries instead of 10,000 (08cf6a2).

## The last two per cent

In four of five soaks the files still rose by 2 to 3% in the second half hour. We opened one of them again. Of its 22.6 MB,
14.6 were live: 8.3 of releases, 3.9 of requests in full, 1.6 of ledger and 0.8 of differences.

**Differences drift.** Each was taken from the deployment's first request, which stayed for as long as any later one resembled it.
On kestrel a difference is 1.0 kB after one edit, 1.9 kB after two and 3.4 kB after four. So ten kept versions of sixty deployments
would grow with every edit, until each took a quarter of a full copy: about 10 MB more. We took that for the cause, wrongly: the soak
cycles through six requests for each deployment, and never drifts further. A real tenant does, so it is mended all the same.

| option | |
|---|---|
| Each version as a difference from the next | Not built. A tenant who keeps going back to one request would make the chain as long as its history. |
| Let the next request stay in full once the base has expired | Not built. There would nearly always be two bases, and 3.9 MB more. |
| **That, and take the kept differences anew from it** (057f542) | Nine small writes more in every ten edits. A reader whose base goes meanwhile reads again. |

**Smaller pieces.** etcd needs a run of free pages for each value, so we tried cutting records finer. With `store_growth`, 1,358 edits and three seeds:

| piece | first fifth, MB | last fifth, MB |
|---|---|---|
| **128 kB** | 62.1 to 63.3 | the same |
| 32 kB | 55.4 to 56.1 | 57.7 to 58.8 |
| 12 kB | 53.9 to 54.6 | 57.4 to 57.6 |

The file is 7% smaller, but reaches its mark later, and a backup would make more calls. The pieces stay as they were.
Nor did we grow the file at the start, which would flatten the figure and save nothing.

**What is left is the mark, and it settles.** In a soak of 90 minutes etcd used 44.6, 45.6, 45.8, 46.1 and 45.9 MB by fifths, in files of 60.0, 62.0, 63.1,
63.5 and 63.6 MB. A soak of an hour with a quarter as many of the workload's edits was still filling: 42.3 to 45.4 MB, in files of 54.6 to 61.4.

## Details that store.md leaves out

These hold as of 0.7.0.

### Room in the store

Registers' cells are stored only if a second copy of them fits too. Otherwise `tasuki cluster stop` saves all else, fails and names the register, and the switches keep its cells.
A register with no standby is then not stored either, so the loss of its owner's disk loses the writes since the last copy that fitted. Under traffic, that copy takes room too.
The leader logs a warning for each such register.
