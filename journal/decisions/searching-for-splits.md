# Searching for splits

**The problem.** On `kestrel`, the best cuts of each program's source order carry 3,355 bytes in all, and 42 of
the 60 programs pass the budget. The best splits known when we began carried 966, after 96 core-seconds of
annealing for each program and then CP-SAT. We have about ten core-seconds offline, and three in a live cluster.

All figures are CPU time on a machine that was shared, often at a load of two or three times its cores, and
one run each. Unless it says otherwise, a figure is in the whole-field model of [docs/solvers.md](../../docs/design/solvers.md).

## Five designs

On 15 programs of 270 to 400 tables, where the best known was 310 bytes in 112 segments:

| design | 1 s each: bytes, segments | 5 s each |
|---|---|---|
| **annealing over segments, moving linked groups** | **270**, 110 | **263**, 108 |
| the same, moving one table and only what must follow it | 326, 114 | 318, 112 |
| multilevel: tie tables into groups of 12, then 4, then 1, and anneal each level | 317, 109 | 310, 103 |
| annealing one order of all tables, then cutting it optimally | 310, 131 | 291, 129 |
| a tenth of the time annealing, then CP-SAT on three segments around the worst cut | 331, 107 | 277, 113 |

The last three are in 17055cb. The comparison favours the winner in two ways: it alone was tuned, and the search
over orders ran in NumPy and not in C. That it came so near all the same suggests that it is the one to revisit.
But it does not see where a switch is full until the end, and so needs a fifth more segments.

What matters is the move. A feature is a dozen tables joined by wide values. Moved one at a time, it must climb
over its own values; moved whole, it costs nothing. So a table drags along each neighbour with a chance that grows
with the bits they share, and the eagerness is drawn anew for each move. I expected multilevel to do the same
job better. My reading of why it did not: its groups are chosen once, and a good cut often runs through one.

## What else was tried

With a prototype, on the 26 programs of 300 tables or more (best known: 598 bytes, 212 segments), 1 s each:

| | bytes | segments |
|---|---|---|
| segments are free | 534 | 237 |
| no more segments than filling them in order takes | 614 | 188 |
| the same, but a move that overfills a segment may push another group out | 565 | 188 |
| a price for each segment | 532 | 215 |
| a price that grows as the square root of a segment's tables | 530 | 210 |

A flat price is only saved when a segment's last table leaves. The concave one pays for every step on the way.
We use both, and the pushing out.

Temperatures, the power of the cost and the mix of targets hardly mattered: apart from one setting that made
every group large, some twenty variants lay between 529 and 547 bytes. Four seconds gave 530, and four runs of one
second 523, so the search restarts.

**The cost had to change once the compiler's passes arrived.** It began as the eighth power of each cut, relative
to the worst. With cuts near 0 bytes that is flat just where the last bytes are won. A rounded hinge just below
the worst cut (513a78a) took the 15 programs, as compiled, from 35 bytes in 107 segments to about 15 in 117, and
left the whole-field figures where they were. Part of that gain is bought with segments.

**More heat where cuts are wide** looked good on switch.p4 in one run (634 bytes against 658, over several real
programs and small switches). Over two seeds it was noise (646 and 638 against 648 and 645), so it is not in.

## Repeating a table

On a worst cut, most bits belonged to a few classifiers near the start whose results are read everywhere. No order
helps with those. But a table without side effects can run again in each segment that reads it, at the cost of
memory and stages. That trade depends on the packing, so it is one of the search's moves and not a pass before it.
It alone took all of `kestrel`, at one second a program, from 871 bytes in 352 segments to 335 in 367.

## What a segment is worth

"The fewest bytes, then the fewest segments" cannot be taken literally once tables repeat. With segments free, the
26 programs fell to 136 bytes but took 294 segments, and at that rate two copies would fill most of the fabric.
With all passes, on all 60 programs at 2 s each, by the search's own count of bytes:

| one more segment must save | bytes | segments |
|---|---|---|
| 1 byte | 29 | 365 |
| 2 bytes | 42 | 355 |
| 3 bytes | 42 | 354 |

We ask for one byte, and for nothing while a split is over the budget. The compiled segments then carried 72 bytes
and not 29: parking in known header bits needs a flag, so the search's 0 was really 1 bit. Told so, it stopped
buying segments to empty that byte: 359 segments and 76 bytes, against 375 and 72.

## Where it is weakest

The settings were chosen on `kestrel`. On the larger programs of [our own generator](a-second-generator.md) the
search is further from converged: 11 programs, twice each, carried 166 and 169 bytes at 2 s and 147 at 8 s, and one
program gets 4 bytes or 8 by the seed. None of sixteen other settings of heat, cost, links and run length closed
that gap. The best, many short runs, gave 160, which is too near the noise to adopt. It probably takes a new move.

## Why the walk is in C

On a program of 400 tables the Python twin makes 1,100 moves a second and the C code 715,000. The twin is written
to be read, and recomputes everything after each move; I did not write an incremental one. A fair split takes
about 100,000 moves, so even one thirty times faster would miss an edit's second. In a search of one second, 82% is
now spent in C. There, growing groups took 27% of the whole, and packing stages only 7%, where I had expected
packing to dominate: it runs only for a move whose cost has been accepted, and its answers are remembered.

## Details that solvers.md leaves out

These hold as of 0.7.0.

### How `default` spends its time

The search must price a cut in a microsecond, so it goes by an estimate: the worst of some sample packets. It runs in rounds, and after each its best split is laid out for real.
The shortest layout so far is the answer, and a packet that the estimate missed joins the samples.

A round is a fixed number of moves, and the clock only decides whether another starts. So more time is never worse.
While the best split breaks a limit, the search ignores the clock for about ten seconds' work, so that less time refuses nothing that a few rounds would fit.
