# Indexes for up to a million rows, searched for 16 keys at once

**The problem.** With 1,000 rows a table, segments took 7 to 12 µs a packet. A million ternary rows took 0.4 ms for one lookup.
[Cuckoo hashing](machine-code.md) had not helped, and nor had prefetching in front of the old searches.

**The roofline.** Dependent random reads on this machine, with huge pages and other work running:

| memory | one at a time | 16 at a time |
|---|---|---|
| 4 MB | 24 ns | 2.5 ns |
| 16 MB | 111 | 8.5 |
| 256 MB | 180 | 18 |

So a lookup's floor is 18 ns for each line that it must read, if all lanes' reads overlap. They do only if no branch depends on them.
Each search now takes one step for all lanes before the next, and keeps its outcomes in bit masks.

In ns a packet, with 131,072 even flows. About 75 of each figure is not the lookup. One run each, on a machine whose speed varied twofold.

| a million rows | structure | floor of the lookup | before | after | load before, after |
|---|---|---|---|---|---|
| exact | tags in buckets of one line | 1.5 lines, 27 | 205 | 118 | 0.94 s, 1.03 |
| prefixes | LC-trie, with a chain of enclosing rows | 3 lines, 54 | 547 | 177 | 0.70, 0.35 |
| firewall rules | sorted blocks of bit vectors, and summaries | about 30 lines, 540 (estimate) | 411,000 | 946 | 15, 8 |
| random ternary masks | the same | no good structure is known | 460,000 | 16,500 | 12, 8 |
| ranges, and lists with an early catch-all | the same; the first 2,048 rows stay in order | | 238, 198 | 255, 209 | 7, 5; 18, 6 |
| exact, written by a controller | chains, walked in step | 3 lines, 54 | 587 | 181 | |
| prefixes, written | a probe for each length | | 1,644 | 1,111 | |

The packing of rows changed meanwhile too, so not all of the gain in loading exact rows and prefixes is the indexes'.

`medium` with 1,000 rows and 200,000 flows, old and new sharing one core: 10.3 µs became 6.0 in batches of 256, and 13.3 became 7.3 in
batches of 32. That leaves 15 ns for each of 267 lookups, about the time of one line. Its banks load in 12 s instead of 22, as all indexes
are now built natively, by one builder where there were two.

**Choices.**
- A write may end any row of a bank, so no index may drop the rows that a better one hides. That ruled out DIR-24-8 and interval search.
  The trie keeps each row's enclosing row, and walks on from one that has ended.
- Exact fields now lie above the prefix in a key, so that a VRF and an address are one prefix.
- Decision trees that copy rows (HiCuts) were not built. With random masks, each cut multiplies the memory by 1.5 and the work by only 0.75.
  Dividing rows three ways gives the same 0.75 with no copies.
- Sorting loses the early exit of a list whose first rows match most keys. So rows are sorted only within tiers of precedence.

**A mistake.** Rows that were left over from dividing were not sorted again, so a later row could win. The fuzzer's tables, of 3,500 rows,
were too small to show it. The benchmark's digest of all answers differed from the old engine's, and 16ddfb98 mended it with a test of 70,000 rows.

**Not done.** Ternary rows that a controller writes are not sorted. A key that matches none reads a block for every 512 of them: 0.6 ms for a million.

## The engine and its indexes, as last measured

Processor time on one core of an AMD EPYC with AVX-512, which other work shared. Both tables include the packet loop.

One packet through all of a program's segments, with cold caches, in µs. `python -m benchmarks.packets.segments WORKLOAD --batches 4 32 256` measures this.

| programs | engine | batches of 4 | 32 | 256 |
|---|---|---|---|---|
| `medium`: 8 rows a table | bytecode | 16 | 4.0 | 2.6 |
| | machine code | 11 | 3.0 | 1.9 |
| | machine code, `--vector-bits 256` | 15 | 3.9 | 2.5 |
| with `--flows 200000 --fill 1000` | machine code | | 7.3 | 6.0 |
| the `chains` family | bytecode | 59 | 15 | 11 |
| | machine code | 65 | 13 | 4.2 |

One packet through a program of one table, in ns: `python -m benchmarks.packets.full_tables --flows 131072 --sizes 8 1000 1000000`.
With 8 rows it takes about 80.

| rows | 1,000 | a million | a million, skewed flows | loading a million |
|---|---|---|---|---|
| exact, 104 bits | 82 | 118 | 112 | 1.0 s |
| IPv4 prefixes (740,000) | 79 | 177 | 157 | 0.4 s |
| firewall rules | 114 | 946 | 728 | 8 s |
| ranges | 160 | 255 | 242 | 5 s |
| ternary, random masks | 128 | 16,500 | 15,500 | 8 s |
| exact, `--written` | 105 | 181 | 151 | 0.3 s |
| IPv4 prefixes, `--written` | 419 | 1,111 | 933 | 0.1 s |
