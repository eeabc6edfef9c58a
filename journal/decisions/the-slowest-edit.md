# The slowest edit

**The problem.** The slowest edits [wait about a second for their search](../runs/where-the-slowest-edit-waits.md). Earlier rounds had [shortened the search](drafts.md#what-failed), and each way cost bytes. So this one looked for work that can go side by side, and for searches that need not happen.

## The walk

These are the edits whose search walks at all: 42 of 192 on `kestrel`, 24 of tangled programs, 30 of unequal programs that are also renamed, reordered and rewritten, and 9 of chains from p4c. Each ran with one to nine seeds.
Times are for the search, in ms of processor time along its longest thread, as if each walker had a core. Rows with a line between them ran at different times on a shared machine, so compare each only with its own first row.

| | p50; p90; most | bytes | segments changed | segments |
|---|---|---|---|---|
| `kestrel`, 84 searches: as it was | 370; 730; 984 | 3.17 | 3.23 | 4.24 |
| **four walkers, a quarter of the moves each** | 221; 454; 654 | 3.14 | 3.27 | 4.24 |
| one walker, a third of the moves | 258; 483; 705 | 3.16 | 3.39 | 4.27 |
| runs that grow from a quarter of the moves | 271; 565; 1,098 | 3.18 | 3.39 | 4.29 |
| four walkers, an eighth each | 186; 436; 702 | 3.18 | 3.30 | 4.23 |
| | | | | |
| tangled, 45: as it was | 79; 856; 907 | 2.67 | 2.00 | 4.04 |
| **four walkers** | 63; 520; 569 | 2.67 | 1.78 | 4.00 |
| | | | | |
| unequal, 150: as it was | 134; 299; 1,018 | 3.36 | 3.66 | 5.77 |
| **four walkers** | 129; 284; 968 | 3.35 | 3.65 | 5.76 |
| | | | | |
| chains, 42: as it was | 974; 1,687; 1,771 | 22.6 | 3.50 | 3.52 |
| **four walkers** | 838; 1,374; 1,549 | 22.3 | 3.64 | 3.67 |

An earlier 27 searches of the chains gave 19.5 bytes as it was, and 19.8 with four walkers.

The walkers are threads, since the walk releases the interpreter's lock. After each stretch all go on from the best one's state. The result does not depend on the cores, and the processor time is about the same. The caller takes any walk that no thread has begun, so a busy machine costs no wait.
First versions keep one walker, and get the same splits as before.

| not kept | why |
|---|---|
| Stopping at the first split with the usual bytes | With four walkers, the p90 of 110 searches fell from 745 to 486 ms of processor time. But the second window sometimes gains a byte: the searches ended 0.04 bytes under the usual, and not 0.11. They also had 2% more segments. |
| The same, unless the split has more segments | The median fell by a third and the p90 not at all, for half as many lost bytes. |
| All windows at once, in forks | Not built. The widest window is two thirds of the time, and the layouts would be lost with the fork. |
| Loading the first window's split while the search goes on | Not built. Where a later window wins a byte back, the draft is wrong, and that edit is then slower than it is now. |

## Renamed tables

A renamed table counted as one gone and one new. If no segment was left untouched, the search began afresh, with a third of a second for what a first version gets three for.
Now a table is known under a new name by its keys and size. A wrong pair costs only time, since the start is repaired and measured as any other.

| sums over 21 programs, which carried 110 bytes | processor ms | bytes | segments changed |
|---|---|---|---|
| half of the tables renamed | 15,436 to 9,641 | 123 to 110 | 92 to 93 |
| three renamed | 15,291 to 8,365 | 112 to 110 | 64 to 53 |

The machine was about 1.3 times slower in the later run, by edits that do the same work in both.

**What failed.** I also had every edit that keeps the code of most tables start from the old cuts, even if it touches every segment. With a sixth of the tables doubled in size, those 21 programs then carried 113 bytes for 120, so I kept it.
But four such edits of switch.p4 carried 90, 59, 68 and 82 bytes, where a fresh search gave 65, 67, 62 and 62. A fresh search recuts wide cuts thoroughly, and a window does not, which is the likely cause. That rule is gone again.

A program that is rewritten whole still gets one round of a fresh search, and carries a few bytes more until the background search has had its turn.

## The search runs ahead

A [head start](a-head-start-for-an-edit.md) analysed the program while other workers compared its keys and types with the last version's. That comparison takes up to half a second, and the analysis a fifth. Now the head start does the whole search, under the last version's limits.
The compiler takes the result only for an equal program, limits and last split. The leader does not wait for a head start that it knows to be for other ones.

The slowest edit of all turned out to have had no head start. It removes tables that have counters, so its document is amended with their keys, and the amended document had lost the head start. That held for every later edit of such a deployment too.
I found that only in a real cluster's log of jobs. Every replay outside a cluster skips the amendment.

It costs a search that is thrown away where an edit changes its keys or its limits, or is refused for a loss of data. Such a refusal waits for that search.

## Real programs

The first versions of 12 real programs of the corpus, of which 5 need a split, get the same segments as at b093a66b, to the byte, with a clock that counts steps. ONOS's four were not at hand.
Four edits of each of the five made a sixth of the tables eight times as large. Four programs carried the same bytes under both splitters. The fifth is switch.p4, which showed the failure above.
Eight smaller edits of it, which the walkers search, carried 480 bytes in all for 481, and single ones were up to 13 fewer or 8 more.
