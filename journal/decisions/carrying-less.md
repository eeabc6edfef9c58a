# Carrying less than whole fields

**The problem.** The best known splits with whole fields carry 966 bytes over `kestrel`'s 60 programs, 36 at worst, and about 110
for switch.p4. The aim was 700, 28, and 46. [docs/compiler.md](../../docs/design/compiler.md) has every pass alone and left out. All
figures are single runs on a shared machine.

| `kestrel`, 1 CPU second a program | bytes | worst | segments | memory blocks |
|---|---|---|---|---|
| no pass | 1,487 | 48 | 357 | 292,629 |
| parking alone | 530 | 30 | 366 | 292,629 |
| repeating alone | 886 | 33 | 377 | 320,971 |
| all passes | 81 | 6 | 378 | 315,798 |

`tasuki place` on 6 cores reached 69 and 4 in 28 s, and passed the outside check with `simple_switch`.

**My guess was wrong.** I expected parking to give 5 bytes a program, and narrowing and hoisting sums to give the rest. Those
two save nothing that can be told from noise. The generator keeps a few classifier results alive for the whole program, and a
classifier is keyed mostly on the packet: running tables again costs 8% more memory, and nothing on the wire. Once that is done,
most cuts fit in the 5 bytes of EtherType, protocol and checksum. So these figures say as much about the generated programs,
whose tables all run on one shape of packet, as about the compiler. Real programs give less: there the largest gains are from
renaming, sending headers ahead, and recomputing.

Most programs now carry one byte, for one bit: the flag that tells the parser to put matched bits back.

## Smaller steps

On nine real programs and three switch sizes (6 by 6, 4 by 4 and 3 by 3 tables), with 1.5 CPU seconds each, in bits summed over the 27
worst cuts:

| change | bits | verdict |
|---|---|---|
| before | 4,853 | |
| from "neither exit was taken", conclude that each was not | 4,854 | No gain that I could measure. Kept, as it is three lines. |
| a table without side effects does not wait to hear of an exit | 4,742 | Kept. On 6 by 6, UP4 fell from 87 to 33 and fabric-spgw from 51 to 16. |
| carry only the outcomes of the parser's tests on the ingress port (3892939) | 4,666 | Removed. Eleven cuts grew by 1 to 8 bits, since a later table wants the port anyway. The fall comes from four that lost 13 to 55 bits, where the change can save 8 at most: that is the search's noise. |

Letting a table with a direct counter be repeated, with the counter on its first copy only, took fabric-full from 42 bytes to 30,
together with a narrow stand-in for array indices. Nearly every ONOS table has such a counter.

Overlays are chosen after the search, which does not know of them. They saved up to 31 bits on the smallest switches, and nothing on 6 by 6.

The search's estimate of the worst cut was within 4 bits of the real layout in 23 of those 27 cases, and at worst 28 too low. So there is no
second search with a corrected model.

## Not built

- **An entry's index in place of its arguments.** It needs a second table of the same size, which is what repeating costs, and repeating
  needs no change to entries.
- **A minimum cut through the glue, for each cut.** The search may already move and repeat glue.

## Edits

Over `kestrel`'s 300 edits, with 1 CPU second each, the number of segments that changed:

| | 0 | 1 | 2 | 3 | 4 or more |
|---|---|---|---|---|---|
| values in the order in which they are made | 124 | 112 | 46 | 11 | 7 |
| values in order of name | 124 | 121 | 45 | 6 | 4 |

An edit of entries alone changes none. A new table that writes a header field used to move that field within every cut behind it. Of the 176
edits that change any segment, 44 change one with registers. None raised the worst cut, and the median took 0.19 CPU seconds.

## What the fuzzer could not see

A reader who had not written the compiler doubted the fuzzer more than the code. Each of its programs ends by
copying all metadata into a header, so that no wrong value goes unseen. But then every program reads everything, and
code that runs only when something is *not* read was never tried. A second generator shows little, and does more in
its parser and its checksums. It got a wrong packet from 5 of its first 1,600 programs. Damaging programs at random
and splitting those that still load found two more causes, and reading found one.

| the program | what the split did | now |
|---|---|---|
| updates a checksum over `packet_length` after adding a header, and egress itself does not read the length | summed the length on arrival | checksums count as readers |
| overwrites `packet_length` in its parser | gave egress that value | the length is noted first |
| hashes the payload in its parser | parked values in the headers still to come | those count as looked at |
| reads the validity bit of metadata as a field | took it for 1, where simple_switch has 0 | 0 |
| aliases two of the switch's fields to one | dropped packets between segments | refused when it is loaded |
| skips over 2 KB of a jumbo frame | went on with a parser error that the source does not have | dropped, as a loop's overrun is |

Only the first is likely in a real program. A seventh made a segment that could not be loaded, by folding constants
into one wider than any field. `tests/split/test_corners.py` keeps them, and the second generator is in the suite.
