# A head start for an edit

**Problem.** All that comes before a switch's outage adds to an edit. [Two](compiling-an-edit.md) [rounds](drafts.md) had left the compiler with a flat profile, and the aim was that its cost should follow what an edit changes.
**That aim is missed: every edit of tables still lowers and prices the whole program.** What was gained is overlap, one native module, and fewer steps.

## Where the time went

Shares of a worker's time for an edit of tables, from a sampling profiler, before these changes. The middle column has its edits of entries too.

| step | outside `kestrel` | own `kestrel` | chains from p4c | on the way to the draft |
|---|---|---|---|---|
| read the document, and describe its types | 14% | 6% | 2% | yes |
| load and verify | 10% | 3% | 1% | yes |
| lower | 17% | 7% | 11% | yes |
| choose points, and price them | 6% | 5% | 16% | yes |
| the native walk | 1% | 14% | 4% | yes |
| lay cuts out | 3% | 7% | 16% | yes |
| the rest of the search | 8% | 10% | 13% | yes |
| write the changed segments | 4% | 5% | 5% | yes |
| write the others, rows, and trial loads | 33% | 41% | 30% | no |

A log of a real cluster's jobs showed more. With direct counters, an edit passed through up to four jobs in a row: reading, key changes, lost meanings and compiling. They loaded a program three times, and described types three to five times.

From the command line the server was the small part. A gateway of 57 tables was read and split in 0.1 s. p4c took 1.2 to 1.9 s, and the command's imports 0.5 to 1.2 s before that.

## What each change gains by itself

The machine was shared, and its speed varied by a factor of three. So these are shares of a profile, or times that are scaled by a fixed loop just before and after. 10% is noise.

| change | gain | check |
|---|---|---|
| **A head start.** A second worker loads, verifies, lowers and prices the program as it was sent, and leaves that in its memo. | It hides the reading, the key changes and the leader's turns before the split. It was not measured alone. | The same builds as without, also after a head start on another document. |
| A document's types go along with it. | 9% of an edit of the outside `kestrel`, whenever two workers shared it. | The same catalogs. |
| **A link's conditions in native code.** One cut of a chain asks 4,000 to 9,000 questions. | Layouts fell from 16% of an edit of a chain to 7.5%. | Of 88 cuts, 85 have the same bits as before, and 3 have one fewer. |
| A condition no longer depends on what was asked before it. | In 17 edits of chains, at least 3 of 35 changed segments had differed only in the order of their gates. | |
| A value that crosses in one more case keeps its segment's fields. | One wrong draft in 32 edits of chains is gone. Such an edit was placed twice. | |
| Fewer steps in making bytecode, for trials and loaders alike. | ms for a segment of the three families: 4.9 to 3.8, 13.7 to 10.3, and 38 to 21. | The same bytecode. |
| Recutting works on arrays. | About a fifth of a search, in two programs. | The same splits. |
| Readers with equal needs are priced together, and narrow samples are bytes. | They were 7% and 7% of the search and analysis of a chain of 400 tables. The gain is within the noise of a whole edit. | The same splits. |
| A program that fits one switch gets stable names too. | A comment no longer reprograms its switches. | |

| the gateway, from command to live, s | before | with p4c's cache, beside the imports, and a larger heap |
|---|---|---|
| one row | 2.6, 3.3 | 1.6, 1.5 |
| `apply` after `plan` | 3.5, 4.2 | 2.3, 2.3 |
| a comment | 3.0, 3.7 | 2.3, 2.6 |
| a constant | 3.9, 4.6 | 3.6, 3.8 |
| a larger table | 3.6, 4.8 | 3.4, 3.8 |

Those are two runs each, in turn, with the whole cluster on three busy cores. A run that misses the cache also preprocesses twice, which takes 0.1 s. The second time is for a file that is saved while p4c runs.

## Old against new

`python -m benchmarks.main_job` on 32 virtual EPYC cores with etcd: 54a1610b, and the same with these changes undone, three times in turn. No packet was lost. The host stole 489 and 185 core-seconds in the first pair, and the old code's first run timed out before its chains.

| | old | new | target |
|---|---|---|---|
| `kestrel` at a new seed, 17 edits of tables: the median, s | 1.84, 1.70, 1.55 | 1.56, 1.49, 1.49 | |
| the slowest, s | 2.68, 2.52, 2.41 | 2.48, 2.22, 2.16 | 1.3 |
| the median read and split, ms | 185 + 452, 152 + 319, 138 + 299 | 130 + 245, 115 + 195, 120 + 221 | |
| 44 edits at once, s | 9.6, 6.0, 6.0 | 12.0, 5.4, 5.9 | 2.5 |
| 60 first deployments, s | 18.0, 11.3, 10.7 | 11.2, 10.3, 10.6 | 6 |
| bytes at the end: the worst; the sum | 6; 252, 254, 254 | 6; 253, 249, 253 | |
| `medium`'s 14 chains on that fabric, 24 edits of tables: the median, s | 1.85, 2.01 | 1.88, 1.78, 1.76 | 1.4 |
| the slowest, s | 3.36, 3.22 | 2.92, 2.94, 2.94 | 2.5 |
| bytes at the end: the worst; the sum | 35; 247, 249 | **35; 257, 257, 257** | |

These chains are the ones that were profiled, and are shorter than `kestrel`'s. The burst and the first deployments gained nothing that stands out of the noise.

**The chains' sum of bytes was 8 to 10 higher, and why is not proven.** Outside a cluster I could not make the new compiler carry more. With a fixed search, all 35 programs of the corpus and two workloads of chains get the same bytes.
These 14 chains sum to 213 bytes under both compilers, and their edits to 372. But one of them has 33 bytes if its search without parking does not run in time, and 21 to 23 if it does.
Both compilers find the 21 in the background, about when those runs end. So the likely cause is whether that split had landed. The new code reached the second search with less time than the old, and a rule that kept more time for it gained nothing.

## Why a head start, and not more memos

A memo helps only a worker that has met the deployment. A tenant's first edit after a deployment or a change of leader meets none, and nor do most edits of a burst. So those would set the p99 whatever the memos held.
A head start needs no history. It costs no processor time unless it guessed wrong, and a burst, which has no idle worker, gets none.

The search's clock is charged the time of the head start. So a search has as long as it had, and gives the same split.

## What failed

| tried | result |
|---|---|
| Sets of bits for the walk's long lists of readers, and undoing by a copy. [The patch](a-head-start-for-an-edit.patch) to `28897c24`. | 3,074 ns a move for 3,012, 1,137 for 1,116, and 6,418 for 6,872, on recorded calls in turn. A rejected move read 960 places, so I took that for the cost. Those reads are nearly free, and the time is in branches. |
| Runs of half the length after an edit. | The slowest drafts came a fifth sooner. Bytes over all edits: 184 for 184 on `kestrel`, 250 for 247 on tangled programs, 391 for 370 on chains, and one long chain's edit was refused. |
| Stopping at the first split with the usual bytes, however many segments it changes. | The 90th percentile fell by a tenth, for 196 changed segments against 190, and 321 segments against 316. |
| Stopping after two runs that gain nothing. | Read from the logs: one tangled edit gained 3 bytes in its sixth run, after four such. |
| A shorter search for first versions. | Read from the logs of 47 programs: 8 gained a byte or more after about their first second. So 60 first deployments stay bound by the search. |
| A memo of the Boolean models' answers. | A quarter of them repeat, which is 1% of an edit. |

## What was not built

- **Patching the segments of an edit that only resizes tables.** It would spare three in ten edits of our generators the whole analysis. But those are below the median already, and to know that nothing else has changed takes a second exact form of a program.
- **Keeping the segments that a new value passes through.** In 24 edits that I compared segment by segment, nearly every changed segment had other tables or another cut. To pass a value on beside an unchanged layout would cost bytes.

## The roofline

A draft must scan the JSON, walk, and write one or two segments: about 15 ms for `kestrel`, and 60 ms for a long chain. It takes five to ten times that. The rest is passes over the whole program in Python, at 10 to 60 µs a table.
The slowest edits are those that fail to win a byte back, and run the walk six times over all segments. Those runs could go side by side on idle cores, if each no longer started from the last one's best.

## What the fuzzers found

Three of about 1,470 runs of `benchmarks.compiler.split_fuzz` failed, each also on the old code. An edit that had to search afresh crashed the compiler, which is fixed.
A segment divided by zero on a stock `simple_switch`, which is a known issue. The third differed there by one in `parser_error`, for a frame that ends just before a `select`'s lookahead, whose length `simple_switch` does not check.
