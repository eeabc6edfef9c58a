# Cutting by flows

**The problem.** The search refused 12 of 60 P4 chains and one planted program, and its results on wide cuts swung by tens
of bytes with the seed. I took the cause to be the one that the last journal named: the estimate aims at the wrong packet.

Figures are carried bytes and CPU seconds, from single runs on a machine loaded to two to five times its cores. The
compiler changed during the same hours, so compare only within a table.

## The walk could not place glue

A chain of 250 tables is 1,400 units, and most are glue: the versions of each field. Whether to carry a version or to
compute it again behind the cut pays only if a whole chain of them goes together. But with the tables held still, and for one
class of packet, that is a minimum cut. A prototype of forty lines, run on the walk's own result:

| program | the walk, 1 to 4 s | then one minimum cut for each cut, 0.2 to 0.6 s | the source's order, and the same |
|---|---|---|---|
| chain 06 | 40 | 24 | 37 |
| chain 36 | 48 | 34 | 38 |
| chain 48 | 62 | 49 | 33 |
| freeRtr's third cut | 215 | 143 | 95 |

So each run of the walk is now followed by recutting, and where cuts are wide the source's order is recut too. Neither method
replaces the other. Flows cannot swap two features between full switches, and on tangled programs they gain nothing.

- **Contracting the network** made it eight times faster (640 ms to 77 on a chain). OR-Tools' push-relabel sent the
  endless capacity of each pinned unit through the graph and back.
- **Packing.** A table pays a toll to change sides. Raising it for all the newcomers of an overfull segment swung between too many
  tables before the cut and too many behind it. Raising it for the half that came farthest is a bisection: PINS fell from 433 bits to 323.
- **One sweep is not enough.** One planted program stayed at 50 bytes until the sweeps went on past a cut that gained nothing.

| no time given, so one round | before | with flows |
|---|---|---|
| 15 chains: sum, refused | 469, 2 | 418, 0 |
| 20 planted: sum, refused | 760, 3 | 742, 0 |

## The worst packet mattered less than expected

| feedback from a measured cut | switch.p4 | freeRtr | chain 36 |
|---|---|---|---|
| none | 211 | 144 | 40 |
| its worst packet is a new sample, with all that the link really sent in it | 159 | 144 | 40 |
| **the same for seven variants of that packet too** | 119 | 139 | 36 |
| every value counts a share more, chosen so that the estimate is right | 211 | 144 | 40 |
| the same, but only the values on that cut | 80 | 144 | 35 |

The last row is better here than the one that was kept, but it wandered: one chain went from 41 to 58 on the way, and another from 25 to 43. Neither of the last two was committed.
Counting the parts of each layout showed why no feedback closed the gap. It was flags for headers, which the estimate took as free,
and packets that are dropped, which do not grow and were still sent everything. Those were for the compiler to mend.

On the widest cuts CP-SAT found the worst packet and could not prove it, so the layout took its bound: 413 bytes for 248. A search by
unsatisfiable cores proves those and fails on others, so it runs only where the plain search has not finished.

## A segment is hard to start

A tangled program of 120 tables carried 1 byte in three segments or 4 in two, by the seed. A new segment begins as a second copy of a
cut with one table between, and is gone at the next move.

| in every other round | seeds that reach 1 byte | tangled programs at 2 s: mean bytes, segments |
|---|---|---|
| nothing special | 11 of 20 | 7.4, 7.3 |
| one segment more is paid for | 11 of 20 | 6.9, 7.6 |
| exactly one more, with the units spread evenly | 12 of 20 | 7.0, 7.7 |
| any number more, spread evenly | 24 of 24 | 6.7, 8.3 |
| **the same, and then a run that sheds segments** | 24 of 24 | 6.6, 7.9 |

The segment that is paid for settles where it costs least, in front, with nothing in it. What helps is room everywhere at once.
The walk was also too cold for these programs: 50 in place of 18 took the mean from 10.5 bytes to 9.4 in the first round.
All this costs about 7% more segments on `kestrel`.

## Edits: three models of repeating a table

Half of the edits that changed more than two segments had one cause. New tables at the end read a classifier whose result was carried to
older readers in the middle. To repeat it changed those, and to carry it on changed every segment between.

| a unit | `kestrel`'s edits that change two segments at most |
|---|---|
| runs once, or wherever it is read | 83% |
| runs wherever it is read up to some segment, and is carried from there ("split: minimum cuts choose what is carried and what is computed again") | 87% |
| **has any set of segments in which it may run again** | 96% |
| and an edit opens the segments that change anyway, not every window in turn | 98% |

Tangled programs stay near 80%, and I think they must. There the classifier's key is a field that has been rewritten since. Either its result
or the old field has to reach the new tables, and both change the cuts on the way. To keep an old cut where a value on it has died would
save a few more, but the compiler would have to keep dead work.

## Where a build's time goes

I set out to make the splitter several times cheaper, and did not. With the garbage collector on, a build of one edit of `kestrel`
took 440 ms. With it off, as it is in a cluster's workers and now in those of `tasuki place`, it takes 185: 45 to read the program and its entries, 31 to
analyse, 15 to search, 22 to write the segments, and 28 to see whether old and new entries fit together. No function has a tenth of
that. The last item loaded each segment again, and no longer does. Only keeping the analysis from one version to the next would gain much more.

What did waste time was searching on for a segment once no byte was left to gain. That now stops after two short runs.
