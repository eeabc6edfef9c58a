# Holding the interpreter against simple_switch

> **Superseded in part.** Where `simple_switch` and the language differ, as in const prefixes, Tasuki now [follows the language](the-language-over-the-stock-switch.md).

**Problem.** A program means what it means on `simple_switch`, and every split is tested against our
interpreter. The interpreter passed all 1,927 recorded vectors of the real programs on its first complete
run, and was still wrong. Recorded vectors are not enough.

**Getting deep.** Random bytes stop at the parser's first select, and random entries never hit. So
`tests/support/programs/drawing.py` steers each packet through the parser, and learns entries from the keys that
packets present. Tables reached (and hit) by 48 packets:

| program | tables | random bytes, no entries | drawn |
|---|---|---|---|
| switch.p4 | 129 | 39 (0) | 66 (51) |
| ONOS fabric, full | 95 | 15 (0) | 66 (27) |

**What that found.**

- A table key on a field of an invalid header is 0, while an expression reads the value left there.
  It showed in one packet of one of the first 40 runs (4cf8425). So a key also reads validity, which a split must carry.
- A direct meter's size must be the number of const entries, or `simple_switch` aborts.
- `simple_switch` counts a prefix from the top of the key's first byte, yet allows no more than the key's
  width, so it cannot match a 12-bit key in full. Const entries are read as it reads them, and written as
  ternary, which costs the same. Runtime entries count from the field's own top.

**Result.** `python -m benchmarks.compiler.p4_agreement PROGRAMS --seeds 3` runs each program on `simple_switch`
both as p4c wrote it and as we write it. Of the 436 v1model samples of p4c that compile for BMv2:

| programs | outcome |
|---|---|
| 394 | agree on every packet (55,542 came out) |
| 2 | have no single answer: one draws random numbers, and one shares a register between ingress and egress |
| 7 | make `simple_switch` exit, mostly on a stack index out of range. Six of them, sent 40 packets singly, agree on each that it survives |
| 5 | are malformed JSON from p4c, on which `simple_switch` exits too |
| 28 | are refused by name: unions (24), resubmit (2), a loop that the packet bounds, a parser that writes a stack by a variable index |

On the 16 real programs with 8 seeds, 121 runs agree. The other 7 are of the two that stamp the time into packets.

**Where we differ on purpose.** A switch serves other tenants, so it cannot abort as `simple_switch` does.
Division by zero gives 0, a stack index out of range takes the nearest element, a failed `assert` does
nothing, a lookahead past the end is `PacketTooShort`, and a parser that spins gets `ParserTimeout`. A signed
field always reads as its bits say. By its source, `simple_switch` keeps 200 in an `int<8>` as 200, a ninth bit
that no split could carry.

**Not checked.** Groups of several actions behind a selector cannot be built into a program's JSON. The
member is `hash % size`, as in `simple_switch`'s source, and only the hash itself is held against it.

**Damaged input.** `python -m benchmarks.compiler.p4_fuzz PROGRAMS` made 100,000 mutations of those programs and of their
entries. 39,801 still loaded, and each of them was written, read back and run with the same result. The rest
raised `InputError`, and nothing else was raised.
