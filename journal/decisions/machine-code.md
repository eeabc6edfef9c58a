# Machine code for segments, and lookups in full tables

**The problem.** Three million packets a second leave each about 2 µs of segments. The [bytecode machine](packet-engine.md)
took 4 to 5 µs for a program of 300 tables, and 22 once its tables were full. A tenant could also stop a switch's other
changes for a minute with 8,000 range entries.

Figures are processor time for one packet through all its segments, in batches of 32, on a machine with other work.
The same build gives 1.6 or 2.4 µs from one second to the next, probably as the core's other thread is idle or busy, and
with full tables 8 to 15, as others use the memory. Options were therefore run side by side. *Warm* repeats one segment.
*In turn* shuffles all segments' batches, as a fabric does. `python -m benchmarks.packets.segments` measures both.

| 300 tables a program | before, warm | in turn | machine code, warm | in turn |
|---|---|---|---|---|
| 64 flows, 7 rows a table | 3.2 to 3.3 | 3.9 to 5.0 | 1.6 to 2.4 | 1.8 to 3.1 |
| 16,000 flows, tables filled to 1,000 | 7.8 to 8.8 | 22 to 23 | 4.3 to 5.8 | 7.7 to 15.4 |

## What is compiled

The bytecode is, and not the program. It already knows nothing of fields, widths or parsers, so the translation is
one short method for each instruction, and both engines are held against the interpreter by the same fuzzers.

Lookups are calls, through a pointer that each table has, and are not compiled in. Rows as constants would be faster,
but every change of an entry would then need LLVM. Inlining a scan would put the bank's layout in two places. With a call,
an index can be replaced while the code stays, and each call site has its own branch history. The price is visible: with
small tables the lookups are 45% of the time and the compiled code 28%. Neither alternative was built.

Code needs no linker. It reaches everything through one structure and has no jump tables, so a switch copies the bytes to
an executable page, and never loads LLVM. An idle switch went from 10.8 to 11.1 MB (median PSS; the largest 12.2).

| | to compile |
|---|---|
| a generated segment | 0.06 to 0.2 s |
| ONOS fabric, UP4, NetCache | 0.1 to 0.8 s |
| a segment of switch.p4 | 2.6 to 3.5 s |
| a segment of ONOS fabric-full, which hands a 1,004-byte field to Python hundreds of times | 69 s, so it stays bytecode |

The last two rows decided that **nothing waits for machine code**. It could not always fit a second's outage, and 60 edits at
once would queue for it. A segment starts as bytecode, and a fork at the lowest priority installs the code behind it by one
pointer. In a first deployment of 12 tenants, 158 copies needed 76 compilations, and had their code 0.18 s after asking at
the median and 0.89 s at worst.

The cache is keyed by the IR's text and not by the program. That costs 4 to 10 ms of translating on a hit, and saves a version
number that somebody would forget to raise. Entries are sealed with the cluster's secret, since a folder's mode is too easily lost.

## Keys are assembled after all

The bytecode machine matched fields where they lay, to save instructions. So a range that lay across two words took three rows,
and five such ranges took 243. Now the code packs masked fields end to end and gives each range words of its own, and a wide range
is compared as one number. An entry is always one row. With the hostile 8,000, a neighbour's edit went from 55 s to 1.4, and the
largest switch from 1,537 MB to 50. Most keys also became one word, which made the bytecode machine itself no slower.

A very large bank still holds up a switch's other changes while it loads, at 15 to 20 µs a row.

## Full tables are a matter of memory

In turn, nine tenths of the time is in lookups, and nearly all of that is waiting for cache lines.

| change | without, µs | with | kept |
|---|---|---|---|
| huge pages for banks of half a megabyte or more | 16.6 | 9.8 | yes |
| bit vectors that start on a cache line | 8.5, 11.7 | 8.7, 10.0 | yes, though within the noise |
| then blocks of 512 rows, not 1,024 | 8.7, 10.0 | 7.7, 9.4 | yes |
| cuckoo hashing with no branches ("engine: try cuckoo hashing for exact tables") | 10.6, 10.8 | 10.8, 13.1 | no |
| each bit vector in one piece, and not block by block | 14.3, 15.4 | 15.7, 17.3 | no |

I expected mispredicted branches to be what kept the misses of different tables from overlapping, and built cuckoo hashing for
that. It gained nothing. Nor was the bytecode machine faster with it (10.0, 11.1), although its 16 lanes' lookups are independent.
So what counts seems to be the number of lines and page walks. For the same reason a table now keeps only the filters that rule
out enough rows for a sample of likely keys, where it used to keep up to 32. One case lost by these changes: 100,000 ternary rows with
random masks take 8 to 11 µs a lookup, where they took 7.

## A million flows

I first kept each new flow as the bits in which it differs from one of the workload's own, because the generator's work for each tick
grew with its flows. It ran, with 230,400 flows checked. The generator then came to need a rewrite anyway, after which ordinary
vectors were simpler. What remains is in [docs/traffic.md](../../docs/reference/traffic.md#more-flows-and-full-tables). Its weakness is that drawn rows
are seldom hit in wide exact tables, and a miss there reads one cache line where a hit reads two.

Full tables showed something else: an edit resubmits all its entries, and took 7 to 27 s, most of it before the acknowledgement.
