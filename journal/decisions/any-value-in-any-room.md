# Any value in any room

**The problem.** Six bytes on `kestrel` held for one shape of program. On tangled programs of the same size the
compiler carried 2,489 bytes in all, twice what whole fields need, and refused over a third. A rewritten field waited
in its own bits only if the compiler saw an `isValid()` around every reader. Otherwise the new value crossed
beside the frame, in every packet, although a packet with the header had room for it and one without had no use for it.

Figures are carried bytes without the tag, from single runs on a machine at two to five times its cores in load.
They rank options. [docs/compiler.md](../../docs/design/compiler.md) has the present ones.

## Three designs

| option | what happened |
|---|---|
| Commit the frame at every cut, and carry which headers are present | Built, as `--solver plain`. It is the floor. It pays for a flag for each header, for all that the parser copies, and for headers that are added and later removed: 84 bytes on switch.p4 and 466 on DASH. |
| Dissolve the frame: every live field is a value, and no later segment parses | Not built. The parser's copies, varbits and loops would all have to be run symbolically. |
| Keep the frame's *shape*, and treat every dead bit in it as room for any value | Built, and the default. |

The third came from asking what a commit is for. It is a way to put a new value where an old one has died. If the
link can put any value in any dead bit, a commit is only the choice to send a field's new value instead of its
parts, and the search can make that choice field by field.

What had stood in the way was the layout. Each value had one fixed place, so the place had to exist in every packet
that needed the value. A layout for each kind of packet would have been exponential. But pushing bits onto a wide
number where a condition holds is a shift, an `or` and a selection, which are all glue. So the sender strings
together what this packet needs, and pours it into what room this packet has. Nothing is laid out at all. What is left
is one number, the most by which any packet's string exceeds its room, and CP-SAT finds that.

The second half was one line of liveness: a table's inputs are not needed in a packet that lacks a header which all
readers of its results need.

| `medium --tangled`, 12 programs, 2 s each | bytes |
|---|---|
| before | 495 |
| whole fields, the best known | 232 |
| the string, and liveness through tables | 131 |
| the same without hoisting sums | 79 |

Hoisting was why the search's cost had been far from the layout's, and why more time gave worse results. It also added
table slots. It is gone.

## What I got wrong

**I took the real programs to be hard.** DASH fell from 175 bytes to 23 with the string, and then to 2 with a change of
ten lines: a table whose result only the *output* reads could not be repeated, because the output was no node of
the search. Now it is one.

**Real P4 chains were hard instead.** With tunnels going in and out, the first version carried 671 bytes over 14
programs, and 1,492 in source order, against 791 for the plain split. Four things closed that:

| change | source order, sum of 14 |
|---|---|
| at first | 1,492 |
| a field is two terms: what a valid header shows, and what an invalid one remembers | 939 |
| enough work for the solver, and exits that drop do not guard writes | 622 |
| a reader uses what the field held, and does not look into the selection that made it | 575 |

The last was a surprise. Simplifying a read by its guard looks like pure gain. But then one table reads an arm and
another the selection, and a cut carries both.

**Deriving conditions was worse than sending them.** At first each end worked out which headers a packet has by now
from the outcomes that cross anyway. The circuits were large, and gave up just where they mattered. A bit for each such fact is
cheaper. Flags for only the latest fact in each case lost up to 17 bytes on one program, and for all facts cost 2 on most.
It is the latest two.

**Classes of packet.** The search cannot call a solver, so it prices a cut by the worst of some classes.

| classes | estimate against the real layout, on the chains |
|---|---|
| 15 leaves of a decision tree, in which an unknown fact counts against the packet ("split: any value can cross in any room that the packet has") | up to six times too high, once the layout was good: 140 against 24 |
| 32 sample packets, chosen once | the search found the holes: 54 where all samples said 82 |
| thousands of samples, of which the walk watches the 32 that were last the worst | mostly 0 to 15 too low. Kept |

The samples miss a packet that is wrapped, carelessly written and unwrapped again. I tried to close that by never
counting on a header that any sample loses again. The estimate came nearer, and the results got no better (435 bytes
against 419 over the eight worst chains), so it is not in. Pricing a bit for each flag did not help either.

**Room can cost bytes.** Leaving out each pass in turn showed switch.p4 at 28 bytes without parking and 41 to 46 with it, and fabric-full at 15
against 22. Their worst packets have little room, and parking makes a point of every rewritten field, which the walk must then repeat its
way around. Two other rules for choosing points gave 35 and 44. So such programs are now searched both ways.

**The walk was too cold for wide cuts.** On a planted program it stuck at 53 bytes for every seed, where 46 works. Three times the first
temperature and eight times the last found 46 for four seeds of four. Two rounds in three now run like that, in proportion to the cuts' width.
Holding them back until the fourth round helped one chain, and left switch.p4 at 79 bytes instead of 46.

## What the fuzzer found

One fault, in 1 of 800 runs: a parser copied a header, the copy left unchanged, and the original was taken for
room. Three more runs had been put down to random numbers, and were the same fault.

## What is left

- The largest chains whose functions never test `isValid()` can need 50 to 65 bytes. p4c copies a hash's inputs to metadata,
  so an absent IPv6 address is read, and 16 bytes must be kept. A tunnel header that a later function may take off is 20 more.
- freeRtr can put a packet in three tunnels in turn and then strip them, if its entries say so. The samples do not get
  that deep, so the search aims at the wrong packet. Giving it the solver's worst packet as a new class is the next step.
- Fields that steer the parser are not room, so a rewritten one crosses beside its old value.
