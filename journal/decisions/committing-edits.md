# Committing edits, cut by cut

**The problem.** The default compiler kept the frame as it arrived, and only the plain split committed edits. 12 of our 60 chains
were refused. Three of sixteen unseen programs did no better than plain. freeRtr carried 188 bytes.

Figures are carried bytes from single runs on a machine at two to six times its cores in load, where one program can move by 8 with
the seed. The search was being improved in the same hours, so each table compares only its own rows.

## What a commit is worth

The obvious design was a second kind of cut: write the headers out as they now are, send a bit for each, and have the next segment
parse by those bits. Before building it, I printed the worst packet of each bad program's worst cut, with every value in it and all its room.
Almost nothing there was the price of the frame's *shape*. A rewritten field already lay in its old bits, a removed header was
already room, and an added one already used the packet's growth. What the plain split had and the compiler lacked was four other things.

| what crossed | why a commit does not pay it | what was built instead |
|---|---|---|
| A dozen versions of one field, one for each early `return` | It edits in place | Fields are committed along long branches |
| 16 bits, or every table's outcome, for an EtherType that was only set to constants. Two copies of a TCP header that never changed. | The frame has them once | Moved fields cross as a fact for each source |
| The new value of a port, beside the old one that steers the parser | The next parser is told its way | A cut may carry the parser's choice |
| 50 to 140 bits of flags | One for each header | Flags are sent only where their header can be |

A second kind of cut would have had these only where the source's order is kept, and would have paid for everything that the parser copies to
metadata. That is the plain split, which is still the floor: 469 bytes on switch.p4. So each was added to the one kind of cut that there is.

## Long branches

A join selected among all its arms at once, with the earliest outermost. No part of that selection could be worked out before the last arm had ended.

| option | |
|---|---|
| Let the samples take branches, so that the search sees which versions exclude each other | It still needs a flag and a condition for each version. Sampling more facts also made holes in the estimate (below). |
| Predicate every write, as if the program had no branches | One version, but the arms of an `if` would wait for each other, which costs stages. |
| Select at each node of the longest arm, and let that arm read the result only where it then waits for no further table | Built. |

| the source's order | before | after |
|---|---|---|
| freeRtr | 273 | 184 |
| switch.p4 | 148 | 52 |
| `exits-24`, with the search | 21 | 4 |

## Moved fields

| sums, with the search | 12 hard chains | 11 unseen programs | `dispatch-8` | `mpls-14` |
|---|---|---|---|---|
| as before | 511 | 132 | 20 | 27 |
| a fact for each source | 492 | 115 | 10 | 21 |

Also forbidding such a field ever to cross by value gained nothing, so it may.

Slices came from the last chain that was refused. Its careless functions rewrite the prefix of an IPv6 address in packets that have none, and
then hash it. 64 bits of that are real, and 128 crossed, because in other packets the header had been removed whole.
Following the parts separately took the worst of six hard chains from 50 to 43.

## What I got wrong

**Conditions were not the trouble.** I expected the weakened conditions to cost most. With ten times the gates and all limits lifted, twelve
chains gained 1 byte of 606 between them. The worst packets were real.

**One flag for each case** saved a byte on most chains, and lost 20 on some. It is two again.

**Sampling more facts made the search worse.** With the guards of all tables of 32 bits' results among the samples, the estimate fell and the real cuts
rose: 652 bytes against 414 over the real programs. Only the actions of a table that chooses *between* wide results are sampled now.

**Each new kind of term found an old fault.** Three let a written segment need a stage more than the search had allowed, which is a wrong
refusal: glue that waited for an arm which nobody takes, glue that read a result of which it needs no bit, and a repeated table that wrote
to the field in which its own outcome had arrived. The test of stages had drawn only `ordinary` programs, and now draws `reshaping` ones too.

**Checking which terms may decide took 49 GB.** It recurred on each term with each set of facts. It is now one pass over the terms.

## What is left

freeRtr is far from the budget, and its worst packet is real. If the entries say so, a bridge puts it in VXLAN over IPv6 and a route then in SRv6,
which makes 64 bytes of new addresses. It is stripped of about 90 bytes of outer headers later, so it has not grown. But an access list in between may send it
to the controller whole, so those headers are no room. Running the three tables again behind the cut would, by my count, still leave about 45 bytes of metadata and facts.
Carrying a row's number in place of its arguments would do better, but needs a second table whose entries follow every write.
