# Bounding the work for one packet, and ending a switch that hangs

## The problem

A parser state that looped to itself and hashed 120 KB each round was accepted. One packet then kept a shared switch
busy for good, and deleting the deployment did not help. Each part of a program had a bound, but not their product.

## Where to bound it

| option | for | against |
|---|---|---|
| Count fuel in the engine, and drop a packet that runs out | Exact. Refuses no program. | Every packet pays. Where a program is cut would change what it does. The tenant hears of it from a drop counter. |
| Price the engine's compiled code | Closest to the true cost. | It changes with the engine, `tasuki place` has no engine, and it cannot name a place in the source. |
| **Price the source at admission** | Costs packets nothing, and names the place. | It takes every path for possible, and its prices can be wrong. |

Only the parser loops, and real ones do, so to charge every loop until `ParserTimeout` would be too blunt. A loop is
charged by what it uses up: a stack's elements, or the frame's bytes. The limit is 262,144 operations.

| programs | dearest | operations |
|---|---|---|
| 16 real ones | ONOS's fabric, whose MPLS state goes back to Ethernet | 24,512 |
| 4 large real ones | freeRtr | 10,921 |
| p4c's 404 v1model samples that load | a test of parser unrolling, with loops that use nothing up | 98,310 |

None is refused. The analysis takes 1 to 16 ms of CPU on the real ones.

**Wrong guesses.** The first version refused that p4c sample, at 368,666: it charged each of several loops a whole
timeout, and they share one. And I priced by reading the engine, then timed 15 programs written to be dear. Twelve took
up to 15 ns an operation, but comparisons wider than 1,024 bits took 102 and such sums 35, because they leave the C
engine. They are now priced as software, and the slowest of those that are accepted takes 0.87 ms for a lone packet
(CPU time, on a loaded machine).

## A hang all the same

Neighbours wait 54 s for a node that the kernel shows as runnable, since on a full machine that is mostly a node short
of a core. A wall clock cannot tell the two apart, and would also kill a node that was only paused. Processor time can.

**First try** ("nodes: trust no stranger, bound what one can hold, and die if hung"): die after 5 s of processor time
with no turn of the event loop. It needed no C. But then I sent a burst of 60,000 small packets to an *accepted* program
of 0.4 ms a packet. One read of a link became many seconds of work in one turn, two switches killed themselves, and
another tenant lost 91 packets. I had turned a delay into a weapon.

**Chosen.** A finished packet counts as progress too. That takes a signal handler in C and one store for each batch.

**Not closed.** Such a burst still holds up whoever shares the switch. After the change no switch died, but the other
tenant got nothing through in the 18 s that I watched. Work is bounded for each packet, and is not reserved for each
second as a link's bytes are. A node that deadlocks asleep is fenced by its neighbours, but uses no
processor time and so is not restarted.

## Details that compiler.md leaves out

These hold as of 0.7.0.

### What one packet may cost

- A parser's loop is charged for as many rounds as its stack or the frame allows, or else until `ParserTimeout`, after 16,384 steps.
  Division, products and variable shifts wider than 64 bits are dear. So are other arithmetic wider than 1,024 bits, and hashes other than CRC-16, -32 and -64, the internet checksum, XOR and identity.
  Nothing is acknowledged until every segment has been loaded as a switch would load it.
