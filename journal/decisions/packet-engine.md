# Running segments fast

**The problem.** A million packets a second through about 250 tables each must fit in a third of one machine.
The reference interpreter takes 846 µs for a 55-table segment, or 15 µs a table. Its profile is flat
(`evaluate` 19%, `look_up` 10%, nothing else above 7%), so there was no one function to move to C.

Figures are processor time on a shared, often overloaded machine, unless they say otherwise.

Segments have since been [compiled to machine code](machine-code.md), and keys are now assembled.

## Keep the C dull

Python compiles a segment to bytecode for a machine that knows only 64-bit words. It knows nothing of fields,
widths, signs, stacks or parsers.

- A header stays the bit string that it is on the wire, so an unused field costs nothing.
- No value is computed at its full width. Code asks for a 64-bit *window* of an unbounded integer, and each
  operator asks for the windows that it needs. A 128-bit product's upper word, or a rare hash, calls back into
  Python. None of the 16 real programs, unsplit, has such a call.
- A key is never assembled. Rows are shifted to suit the words where its fields already lie.

A 52-table segment compiles in 6 ms and loads its entries in 3. Unsplit switch.p4 took 59 and 12.

## What made it faster

| step | commit | a segment of | time for a packet |
|---|---|---|---|
| first version, `?` evaluates both arms | 84fb87d | ONOS fabric-full | 38.6 µs |
| `?`, `and` and `or` jump | 8cd115f | | 12.1 µs |
| a window across two words in 2 instructions, not 4 | 8cd115f | | 9.8 µs |

Unsplit programs had hidden this: the whole of fabric-full ran in 1.3 µs. Split segments are in single
assignment form, full of long chains of choices, and this one holds a 1,004-byte varbit as plain fields.

| dispatch, on 10 generated segments | ns a table, warm | 300 segments in turn, 32 packets each |
|---|---|---|
| one `switch` | 38 | 42 to 44 |
| the same, lookups specialised for 1 and 2 key words | 37 to 38 | 41 to 45 |
| threaded (b0cd431) | 33 | 36 to 38 |
| **16 packets side by side** (f1b8d5c) | **11** | **24** |

Specialising gained nothing, and was never committed. Threaded dispatch seemed enough: 35 ns for 250 tables
is 9 cores. It was not. In a whole cluster at 1 Mpps the engine took 44% of a full machine, and the largest
tenant's register owner, which is one process and cannot be copied, fell behind ([line-rate.md](../runs/line-rate.md)).

So each slot became 16 *lanes*. An instruction is decoded once and is a few vector operations, and a small
table is scanned for all lanes with no branch on a key. Lanes part at jumps, and those furthest behind run
first, so they meet again by themselves. Only registers can tell the difference, so from an array's first use
to its last the lanes go one at a time. The engine's share fell to 19%. The price is that a packet alone pays
for 16, and that packets share a run only if they come one after another for the same segment.

## Against simple_switch

`python -m benchmarks.packets.switch_speed`: a whole switch process with its sockets, and simple_switch 1.15 (-O2,
no logging) with its capture files, each on one core, in turn. Medians of three, with ranges.

| segment | simple_switch, µs | ours, µs | times as fast |
|---|---|---|---|
| generated, 55 tables | 70 (68 to 75) | 0.87 (0.77 to 1.02) | 81 |
| generated, 71 tables, registers | 90 (75 to 126) | 1.09 (0.97 to 1.16) | 82 |
| ONOS fabric-spgw, whole | 91 (89 to 98) | 0.97 (0.95 to 1.17) | 94 |
| ONOS fabric-full, largest segment | 406 (356 to 414) | 9.96 (8.20 to 10.34) | 41 |

The first version reached 44 on a generated segment and only 11 on the last row. These are loaded switches,
with batches of 500 packets and 12 to 63 flows. A segment of switch.p4 with 285 tables came later, in one run
of f1b8d5c on a shared machine: 332 µs against 2.75, or 121 times as fast.

**A run on switch.p4 once never finished**, waiting for packets, and left no record of why. I suspected the engine,
wrongly: every segment of the corpus's 32 deployments returned all of 20,000 packets, and 25 more runs of that
segment finished. The hang came back when the benchmark ran under `nice` and busy loops shared the one core to
which it pins the switch. The endpoint fenced the starved switch, the benchmark's line has no backup, and it waited
for ever for the 2,000 packets that were inside. That is the only cause that I could produce, not a proof that it was
the first. The benchmark now keeps a [lookout](slow-or-dead.md#asking-the-kernel), and prints the counts if it stalls.
With the switch made to spin for 6 s, it hangs in the same way without the lookout, and finishes with it.

## Full tables

`python -m benchmarks.packets.full_tables`, ns for a whole packet. An empty table costs 60 to 100.

| 10,000 rows | scan | a hash table for each mask | bit vectors | as chosen | as chosen, 100,000 rows |
|---|---|---|---|---|---|
| exact | 28,092 | 155 | 657 | 165 | 218 |
| lpm, 24 lengths | 6,560 | 598 | 538 | 608 | 618 |
| ternary, every mask different | 27,197 | 157,702 | 1,060 | 788 | 5,925 |
| range | 15,412 | | 582 | 345 | 360 |

No one index serves all: hashing by mask collapses on the third row, which a tenant is free to send. The same
index differs by up to 1.7 times between runs here. Laying out 100,000 rows takes 2 to 3 s of Python, in a thread.

## Why to trust it

Each fuzzed program runs on the interpreter, on the machine a packet at a time, and on the machine in lanes,
comparing outputs, registers and counters. 4,000 drawn programs with awkward widths agreed, as did the real
programs and their segments, and 402 of the 403 samples of p4c's that load; the other draws a random number.
One of those samples, with 49,147 parts in one expression, had run the compiler out of slots, so huge
statements now reuse them. `make sanitize` repeats the fuzzing under ASan and UBSan, with random bytecode and
banks as well.
