# Starting an edit from the last split

**The problem.** Every segment that an edit changes is two switches reprogrammed. A split from scratch changes
nearly all of them, since the search is random and many splits are equally good. But a split that is only ever
patched may creep up in bytes.

The measure is `kestrel`'s edits, replayed through `split()` with 1 s of CPU each, on a shared machine. A segment
has changed if its compiled program differs. Edits that alter tables in place were easy from the first: the old
split is still as good, and is returned at once. The hard ones add a feature of 4 to 10 tables.

| on edits that add a feature | edits | 1 or 2 segments changed | median |
|---|---|---|---|
| a cut counts as unchanged if its bits are (19b4caf) | 76 | 10 | 4 |
| … only if the same values cross it (63e5596) | 76 | 5 | 6 |
| new tables start at the end; closed segments keep their tables (e572180) | 39 | 8 | 4 |
| the old cuts and repeats are remembered, and names are stable (dbf8936) | 39 | 32 | 2 |
| the same, on all programs, as it is now | 76 | 66 | 1 |

The second row is more exact than the first, and did worse. That was the clue. I had worked out what the old cuts
carried from the *new* program, by leaving out its new tables. But a value that used to last to the output, and
that a new table now reads and overwrites, then seems never to have crossed at all. So the search believed that
every later segment had changed already, and felt free to rearrange them. Two smaller faults did the same: steps
of glue were named by their position, and an edit renamed them; and a table that was repeated in only one
segment came back as not repeated.

**Windows, not a price.** I first meant to put a price on each changed segment into the annealing cost. I did not
build that: a walk leaves an old segment by thousands of moves and returns to it by one, so any price low enough
to be paid is paid everywhere. Instead each run opens a window of 0, 1, 2, 3 or 5 neighbouring segments and
closes the rest. The price counts only in choosing among the results, where a segment with arrays costs more than
two without. The search stops widening as soon as the worst cut is back to the least it has been.

**Creep.** Over all 176 edits of tables, with the 100 in place changing one segment 82 times and two 17 times:

| | bytes | segments |
|---|---|---|
| the first versions | 69 | 371 |
| the last versions, edit by edit | 69 | 400 |
| the last versions, from scratch at 3 s each | 74 | 373 |

Bytes do not creep. Segments do, by 7%, because a new last segment is often the change that touches least. Only
the background search takes those back. The search took a median of 0.02 s for an edit in place and 0.07 s for a
new feature, and 0.83 s at most.

## As last measured

| `python -m benchmarks.compiler.edits` | edits of tables | segments changed, mean | at most two changed | CPU seconds, median and most | an edit of entries | bytes after the edits, and from scratch |
|---|---|---|---|---|---|---|
| `kestrel`, 60 programs | 184 | 1.4 | 97% | 0.30, 0.76 | 0.10, 0.20 | 60, 60 |
| `kestrel --tangled`, 30 programs | 87 | 1.7 | **89%** | 0.59, 1.2 | 0.10, 0.25 | 157, 164 |
| 14 P4 chains | 66 | 1.8 | | 0.89, 5.1 | 0.04, 0.10 | |

The first two are the middle of three runs, with 14 workers on 32 cores of an AMD EPYC. The chains are one run on a loaded machine. Times include reading the document and the trial loads.
The aims are 90%, and bytes within 5%. Until the background search has had its turn, one tangled program can be 3 to 8 bytes above its own split from scratch. In tangled programs and chains, new tables
often read a field that an earlier segment has overwritten, or a value that had died, and then every cut on the way must change.
