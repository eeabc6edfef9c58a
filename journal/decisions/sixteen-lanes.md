# Machine code for 16 packets at once, without LLVM

**The problem.** At 3 Mpps, segments took 2.2 µs of a packet's 8.3, half of it in lookups of one key at a time. And every segment
went through LLVM at every edit, whatever its traffic: 60 first versions cost loaders 108 s of processor time, and edits waited for it.

Figures are µs for one packet through all of a program's segments, with the packet loop's 0.4 or so. The machine was shared, and
the same build gave 2.0 or 4.0 from one minute to the next. I first compared runs made minutes apart, and believed in a threefold gain.
The gain is a third. The figures that count come from **four processes that share one core at the same time**, which gives them the same
noise, and caches as cold as a fabric's.

| programs | batch | before: scalar code from LLVM | bytecode now | AVX-512 code | AVX2 code |
|---|---|---|---|---|---|
| `medium` | 256 | 2.83 | 2.60 | **1.87** | 2.45 |
| | 32 | 3.42 | 4.01 | 2.96 | 3.93 |
| | 4 | 8.0 | 15.8 | 11.2 | 15.0 |
| `medium --tangled` | 256 | 2.80 | 3.65 | **1.97** | 2.77 |
| | 32 | 4.26 | 5.94 | 3.62 | 5.45 |
| | 4 | 10.1 | 27.3 | 16.9 | 27.2 |
| `chains`, 10,000 instructions a segment | 256 | 4.55 | 10.6 | **4.22** | 6.09 |
| | 32 | 8.27 | 15.1 | 12.6 | 16.4 |
| | 4 | 15.0 | 59 | 65 | 85 |

Batches average 254 packets at 3 Mpps. **Small batches lost**, since vector code has five times the bytes and must be fetched for
each batch. A switch with small batches has time to spare, and its batches grow when it has not. AVX2 is no slower than before only in
large batches of generated programs. It was measured on a Zen 5 that was told not to use AVX-512.

A `medium` cluster at 600,000 packets a second, with 7 edits, used 4.6 and 4.4 cores for switches before, and 4.2 and 4.6 after
(88ecb274). That is no visible gain. The runs lasted 15 s, so most segments were still bytecode. Nothing was measured on 32 cores.

On `small`, one run each, loaders took 1.9 s of processor time for four first versions before, and 0.9 after. For eight reprogrammings
they took 1.4 and 0.9. Other roles' times moved by a third between those runs too.

## What each change gave

| change | effect |
|---|---|
| Lookups, TAKE and PUT for all lanes at once, and a list of waiting lanes in the interpreter | Bytecode on `medium` went from about twice the scalar machine code's time to the same. |
| Machine code that does only arithmetic and jumps, and calls the interpreter's operations for the rest | One copy of each bounds check. A further 28% on `medium`, and 60% on `chains`. |
| Our own assembler | See below. |
| Compiling a short segment only once it is busy | No compiling in an edit of `kestrel`, where each segment took 0.09 s and a fork. |
| Joining equal guards, and sharing AVX2's comparisons and masks as subroutines | On `medium` in batches of 32, AVX2 went from 1.44 times the scalar code's time to 1.15, and AVX-512 from 0.95 to 0.87. |

## Who makes the code

| | a `medium` segment | a `chains` segment | its code | `chains`, batches of 256 |
|---|---|---|---|---|
| scalar, by LLVM | 0.09 s | 1.2 s | 49 KB | |
| vectors, by LLVM (a51f82da) | 0.21 s | 2.9 s | 232 KB | 3.7 µs |
| vectors, by our assembler, every part written out | 0.016 s | 0.25 s | 545 KB | 6.0 µs, and 11.7 with AVX2 |
| the same with loops over the parts, masked stores and short encodings | 0.014 s | 0.25 to 0.3 s | 261 KB | 3.8 µs, and 6.0 with AVX2 |

Seven tenths of LLVM's time was instruction selection, so fewer passes saved nothing, and no optimisation at all saved a third.
With slots in memory it had little left to do but allocate registers within a block. Every instruction can be made of eight
operations that AVX2 and AVX-512 both have, so the assembler is small. With it went llvmlite, and the sealed cache that switches shared.
The price is that processors other than x86-64 now stay on bytecode.

I expected the count of instructions to matter. It is their bytes: the first AVX2 code, at 954 KB, was slower than the interpreter.

The shared AVX2 comparison at first read a constant as if it were a whole slot. The fuzzer of programs caught that, and the fuzzer of bytecode
did not, since its jumps compared only variables. A second measurement after the fix gave the same ratios within about a tenth.

Keeping the scalar generator for small batches would mend their loss. It would also mean two generators and LLVM, so it was not kept.
Code for a single lane exists for registers and for programs that make copies, and comes from the same arithmetic. Its speed was not measured.

## Nearer the roofline on AVX2

At 3 Mpps on an EPYC with AVX2 only, segments took 5.3 cores, and lookups 1.9 of them. A packet of `medium` meets 286 lookups, of 7.6 rows on average, and
about 3,400 other instructions of bytecode.

**The roofline.** With four 64-bit lanes in a vector and three vector operations a cycle, the arithmetic needs about 4,500 cycles for 16 packets, and the lookups 8,700. That is
0.3 µs a packet at 2.8 GHz. Copying the packet through seven segments adds 0.2 to 0.3 µs. The measure was 1.8 µs.

| change | its part, in ns a packet | |
|---|---|---|
| Rows whose words fit 32 bits are compared eight lanes to a vector, and a table with one mask applies it once. That is three tables in four. | lookups from 530 to 440 | Vector operations fell to a third, and the time by a sixth. |
| A comparison that every way to a jump has already made is kept, and a store spares only lanes that can be waiting | machine code from 690 to 620 | |
| No string instructions to clear a slot, and no reload of a frame that was just stored | about 20 | |

Together, 1.82 and 1.76 µs became 1.71 and 1.67, with both builds sharing one core, in batches of 512. The parts are by `perf`, in single runs that differ by a tenth.

I had expected lookups to halve. They are not bound by vector operations: each waits for the last one's result, and then for an indirect call, the table's head and a loop of unforeseen length.
A lookup takes about 55 cycles whatever its width. With `LANES` at 32, which shares that cost, 1.66 and 1.71 µs became 1.57 twice.
That was not kept: a segment's slots then overflow the first cache, small batches would cost twice as much, and AVX-512 needs other masks.

A hop that only forwards is at its roofline. Copying 260 bytes between cold rings takes 35 to 39 ns on one core, and 29 with stores that bypass the cache, which would make the next hop read from memory.

## Short segments with much demand

Compiling only busy segments left a heavy tenant on bytecode for 2 to 3 s after each start and each edit, since a switch looks only when it reports. With one tenant of `medium` at
700,000 packets a second, the interpreter then took a whole core more, which was a third of all the datapaths' time, just when the machine had least to spare.
Since a machine has one loader, a segment costs 14 ms and no fork. So it is now compiled as soon as routes with much demand name it. Nothing waits for that.

## Full tables

With `--flows 200000 --fill 1000`, four tenants of `medium` took 6.1 µs a packet, of which lookups in indexes were seven tenths. At 3 Mpps that is 18 cores.
Of the 15 lanes that run an average lookup, only 7 have different keys. Batches of 512, with both builds sharing one core of a busy machine, twice each:

| | µs a packet | |
|---|---|---|
| before | 6.04 to 6.36 | |
| one search for each distinct key, found by a loop over them | 6.00, 6.08 | The loop's mispredictions cost what it saved. |
| **the same, found by comparing all pairs with no branch**, kept | 4.88, 4.99 | |
| a cache of 256 or 1,024 keys for each table, in its place | 4.84 to 5.11 | No gain, although two thirds or four fifths of the runs then searched nothing. |

The cache shows what the limit is. Each of 250 lookups waits for the one before, and then for memory, since a segment's tables do not fit the second cache. A cached key costs a line of memory
just as a bucket does. To go much further, more packets must be under way at once, or the hot rows must be packed into fewer lines.

In a whole cluster the tables are colder still. `medium` with `--flows 200000 --fill 1000` took 9 µs a packet in all at 450,000 a second, on five cores of a busy machine, and 2.7 of them were lookups in indexes.
That would be 27 cores at 3 Mpps. The costliest lines of the search were the loads of filters, buckets and rows.

## Details that segments.md leaves out

These hold as of 0.7.0.

### When a segment is compiled

| the segment's bytecode | gets machine code |
|---|---|
| under 2,000 instructions, as in `kestrel` | when its routes come, if their demand is 10,000 packets a second or more, and otherwise once it has run 20,000 times on that switch. No edit waits for it. |
| 2,000 to 40,000, as is usual for p4c's output | during the outage of its reprogramming. With a demand of 10,000 packets a second or more, a new version or copy waits for it, for up to 20 s. |
| longer | never |

The switch never returns later for it.
