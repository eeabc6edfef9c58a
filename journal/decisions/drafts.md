# Drafts

[The first round](compiling-an-edit.md) left an edit of `kestrel` with 62 ms of reading and 313 ms of splitting before its placement, and the target leaves about 90 ms.
The profile was flat: no function had a twentieth. But a third of the work was for things that no switch needs in order to begin its outage.

So a worker now sends a *draft* when it has written the changed segments, and goes on with the same job. Placement begins a third sooner.
**The share is still missed: on a busy machine `kestrel` takes 140 ms, and chains from p4c 0.6 to 0.9 s. The processor time of a whole edit has hardly fallen.**

## What each change gains by itself

Milliseconds from the start of the compile job to the moment when placement can begin, as medians of 15 to 43 edits of tables. The machine was shared, and its speed
varied by half. So each time is scaled by a fixed piece of work that ran just before and after it, and 10% is still noise.

| change | `kestrel` | tangled | chains |
|---|---|---|---|
| Rows, banks, catalog and trial loads follow the draft. | 171 to 123; with no memo, 194 to 139 | 308 to 237 | 696 to 560 |
| Fewer steps for each term. Every segment stays the same to the byte. | lowering takes a quarter less | about 15% | within the noise |
| Only segments whose *outline* has changed are written before the draft, and the plain split is compared after it. | writing falls from a fifth of the time to a twelfth | 163 to 135 | 456 to 366 |

| change | gain |
|---|---|
| No job for key changes, and no fetch of the last document, unless a program has direct counters or meters. | 8 ms of a worker, a read of the store, and 1.6 MB through the leader. |
| Repeated keys are sought by counting colons. | 17 to 4 ms, both under a profiler. |
| The client's collector is paused while it reads the files. | Reading takes 24 ms. It took about 130 ms inside a benchmark's large process. |
| A worker's messages go through shared memory. | With a leader whose turns take 5 ms, 0.8 MB there and back takes 11 ms and not 42, and 1.8 MB takes 18 and not 102. With an idle leader it *costs* 2 to 3 ms. |

The first round had measured only the idle leader, and concluded that moving the document does not matter.

An outline is a hash of a segment's terms, tables and cuts, and is stored with the split. So a deployment's first edit, which meets no memo, reaches its draft as soon as any other.
Outlines add 2 to 7 ms of processor time, since every segment is still written afterwards. They are trusted only for the draft. The first form missed a change in
1 of 15 edits of chains, and the second in 1 of 245 tangled edits. Each miss would have been a wrong segment if outlines were trusted further.

## Old against new

`python -m benchmarks.compiler.edits` on new seeds, with 42b35f93 and 3cdf14ff side by side on two cores of a busy AMD EPYC, three times. The times are processor time, not scaled, and include reading.

| ms: medians; slowest | old | new, to the draft | new, in all |
|---|---|---|---|
| `kestrel`, 29 edits of tables | 211, 230, 196; 333, 395, 354 | 141, 142, 138; 250, 268, 255 | 202, 226, 221 |
| tangled, 15 | 499, 384, 427; 1,160, 875, 1,022 | 244, 269, 226; 628, 742, 732 | 350, 359, 358 |
| chains, 10 | 1,149, 1,185, 1,228; 3,907, 3,572, 3,786 | 594, 839, 932; 2,035, 2,096, 2,325 | 870, 1,166, 1,299 |

| bytes after the edits / from scratch | old | new |
|---|---|---|
| `kestrel` | 10/10 each time | 10/10 each time |
| tangled | 38/31, 31/31, 31/31 | 31/30, 31/31, 38/30 |
| chains | 77/78, 77/78, 77/79 | 77/78 each time |

No background search ran. The search goes by the clock, so the tangled programs' bytes vary from run to run, and one of them ends 3 bytes above its own split in every run.
First versions and edits of entries take what they took.

In a whole `kestrel` cluster on 12 shared cores, at 26704dc7, 36 first edits of tables had medians of 39 ms for reading and 170 ms for the split. The slowest took 257 and 423 ms.

## Why it is safe

The draft is a callback in the middle of the one compilation, so it cannot change the result. The leader stores only the finished build.
But a switch may now be sent a segment that has not been tried, and reject it. That used to mark the switch as blocked, so a tenant could have taken idle switches
away. A switch that rejects a pipeline which no stored release wants is now emptied instead. The source's own bound on work is still checked first, at 4 to 11 ms.

A draft holds its room until the rows are compiled, and other tenants' refusals wait for that. So files of over 2 MiB of rows get none.

## What failed

- **A second draft.** From 14e16ab1 to 43b1b223, a program that was split again without its clones sent two. The second raised in the leader, so a valid edit got a 503, and the worker
  went back to the pool with a reply unread, which the next job of any tenant then met. No test of drafts had clones.
- **mypyc** on `dataflow`, `carry` and `emit` gave the same segments, and no gain that stood out of the noise: `kestrel` 396 ms for 285, chains 925 for 908, side by side.
  The build took 138 s. The time is in sets, dictionaries and msgspec's structs, which it does not compile.
- **AVX2 for the walk**: 0.643 s for 0.635, 0.580 for 0.569, and 0.651 for 0.655, on the same recorded calls.
- **Ending the slowest searches sooner.** They set the p99 of tangled programs. Each rule below costs bytes, so none was kept. These are single runs of 245 edits of 60 programs.

| rule | p95; p99 ms | bytes of the last versions |
|---|---|---|
| **as it is** | 282; 413 | 450 |
| Stop after two tries that carry no more than the last version. | 217; 444 | 452 |
| Also stop within one byte of the usual. | 232; 394 | 455 |
| Open every segment at the third try. | 316; 516 | 452 |
| 0.2 s of grace, and not 0.6 s. | 230; 312 | 454, and one program has 12 for 9 |

## What was not built

- **Pricing only if a search is needed.** It would speed up the edits that move no table, which are below the median already.
- **Lowering by table**, for the draft alone. Lowering's walk is a quarter of what is left, and a first edit would gain nothing.
- **Breaking the terms' cycles**, to save collections. One takes 8 ms after an edit of `kestrel`, 15 after a tangled one and 65 after a chain, while the worker is idle.

## The roofline

| ms before the draft | `kestrel` | chains |
|---|---|---|
| load the program | 14 | 10 |
| verify it, and find its growth and shards | 7 | 7 |
| lower | 28 | 70 |
| choose points, and price them | 11 | 92 |
| search, and lay the cuts out | 16 | 185 |
| fingerprints and outlines | 3 | 9 |
| write the changed segments | 6 | 54 |

The floor for `kestrel` is about 15 ms: scanning the JSON, the walk, and writing 1.3 segments. All the rest is passes over the whole program in Python, of which none
has a function above 3%. In a chain, 2 of about 4 segments change, so compiling only what changed would gain little. Its layouts and its terms would have to be native code.

## Details that compiler.md leaves out

These hold as of 0.7.0.

### What an edit reuses

An edit's search [starts from the last split](../../docs/design/solvers.md#edits), and only the segments that differ are written and tried. Workers keep a cache for each deployment, which changes no result and which no two tenants share.

As soon as the search has ended, the worker sends the leader a **draft** of the segments. The leader places that, and has idle switches reprogrammed while the worker reads the rows.
Only the finished build is acknowledged. So a wrong row can be reported after idle switches have begun to load.
