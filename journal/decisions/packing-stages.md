# Packing stages, and proving optima

**The problem.** The search asks whether a set of tables packs tens of thousands of times a second. Placement asks
a few thousand times, into switches that are partly taken. And a segment that fits to the last block must be placed.

So there are three strengths. The search makes one pass, longest chain first, and a success is a real layout.
`pack` starts the same way, then packs backwards and forwards again, serving first what overflowed, with three
random orders. With `thorough` it tries sixty, and then CP-SAT. Of about 360 segments that the search gives for
`kestrel`, the quick `pack` missed between 0 and 8 in a run, since it breaks ties differently and the search fills
segments to the brim. The thorough one placed them all.

Greedy packing does leave room unused. I grew 60 runs of tables until `pack` first failed, though no total or
chain ruled them out. CP-SAT packed 48 of them and proved the other 12 impossible. It shows when a hop limit is
very tight: held to the number of segments that memory alone demands, the search split between 5 and 7 of 12 large
programs in a second, by how much it paid for a segment. The others would have filled at least 89% of their SRAM.
With one segment more it split all 12. Such a refusal is marked as not proven.

## A crash in CP-SAT

The exact solver sometimes aborted the whole process, on a failed check inside OR-Tools 9.15. I blamed its
neighbourhood search, since the crash came and went, and turned that off. It crashed again. Then I blamed a time
limit that ends in the middle of presolve, and a thousand such limits crashed nothing. Saving each model before
solving it found the cause: not the split's model at all, but presolve on one small packing model, every time.
That code also runs in placement.

| on those 60 tight packings (shared machine) | CPU seconds | the saved model |
|---|---|---|
| default | 29.0 | aborts |
| presolve without dual reductions | 26.8 | solved |
| no presolve | 18.6 | solved |
| **no presolve, full linear relaxation** | **16.1** | |

The model of a whole split keeps its presolve, which has not been seen to crash.

## The exact solver does not model stages

A variable for each table, segment and stage would make 50,000 for a large program; I did not try it. The model
has only totals and chains, real packing judges each answer, and a set of tables that does not pack is forbidden.
Its bound is a true one as long as each such set was *proven* not to pack, and it stops raising the bound otherwise.

The cheap bound, a minimum cut between two tables that cannot share a switch, is weak on generated programs: 186
bytes over `kestrel`, against splits of about 845. Their graphs are wide, so few pairs are forced apart. Once tables
may repeat, it is 0 there. On real programs it says more: 15 against 36 for switch.p4 on six-stage switches.
