# The plain split, and a search that cannot get worse

**The problem.** The compiler could lose to the obvious method, and nothing noticed. It also made a chain of 60
stages into 61. And its search minimised an estimate, so that 15 s could give 117 bytes where 1 s gave 91.

## A second compiler, not a mode of the first

| option | for | against |
|---|---|---|
| The compiler with no passes | no new code | It would share every weakness that it is meant to bound. It makes a table in egress wait for the one that chose the port, which the source as written does not. |
| The source's own nodes, cut at a place | a true floor, in stages as well as bytes | 900 lines, and every corner of simple_switch a second time |

I built the second. It agreed with the interpreter on its first 800 fuzzed programs, since it changes so little: an action
that exits does the packing itself, and the segment that ends ingress lets the switch drop.

**It is dearer than I expected.** Outside estimates of "whole fields" put the P4 chains at 5 to 31 bytes. Really
emitted, and exact for every packet, they take 14 to 82. The estimates leave out what invalid headers remember, and
headers that one segment adds and a later one may remove. Such a header is 20 bytes in most of the chains. To bound it,
the plain split follows each set of valid headers through the program, and falls back on sums where there are over 4,096.

The default does not start its walk from the plain split, whose model it does not share. It computes both and
writes out the better. The plain split wins on a few small programs, and when the search has had only one round.

## Measuring, and rounds

Laying a split out takes 0.05 s for a tangled program and up to a second for a chain, so the walk cannot do it.
It runs in rounds of fixed length, each 1.6 times the last. The best of each is laid out, and the best layout so far is the
answer. The clock only decides whether another round starts. It used to hurry the last run instead, which used the time
better and made the answer depend on the machine's load.

## Bounds

The bound that tenants saw held only for this compiler's points, and once said 57 bytes where 22 worked. A bound for
every possible split would have to allow for any recomputation and any use of the frame, and I know none above 0. So none is shown.

## Refusals

One listed every table behind every value, and ran to 44 KB. Now it names five values. The widest are often not at
fault, since they lie in the frame. So each of the twelve widest is left out in turn, and the cut is solved again.
