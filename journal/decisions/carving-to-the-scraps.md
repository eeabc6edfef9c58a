# Carving segments for the scraps of a full fabric

## The problem

At 80% of all SRAM, edits took up to a minute, late programs carried many bytes, and drains did not end. `tasuki workload full-clos` now makes such
fabrics, and `benchmarks.control.fullness` plays them to the real leader and compiler. With the old code no switch of 304 stayed idle. The last programs
were split afresh for the smallest common free window, and one carried 21 bytes where 3 would do. An impossible edit took 6 s to refuse.

**Every time below is simulated**: the processor time of each job, on a heavily loaded machine, in single runs of 25 edits unless it says otherwise.
So "worst" is no p99. No full-size real cluster was measured. The *outside* programs are from the outside checks' generator, at their own sizes.

## Why room is in scraps

I guessed that layouts were at fault, since the packer takes the earliest stages. The segments of 40 programs were put on the fullest switch that held them:

| share of the hosts' SRAM in use | outside | modular | tangled |
|---|---|---|---|
| earliest stages first | 74% | 84% | 84% |
| **leaving some memory in every stage** | 76% | 85% | 89% |
| laying all residents out again | 80% | 85% | 90% |
| no stages at all, only totals | 81% | 85% | 92% |

The fault is mostly the segments' sizes: most take 60 to 90% of a switch, and nothing is small enough for the rest. Laying residents out again would change other
tenants' releases for a few points, and was not built. Repeated tables add another 6 to 9%. Barring all repeats raised the sum of bytes from 38, 78 and 94 to 54, 144 and 243.

## The choice

Close all segments but those that find no room, and anneal those for a smaller switch. That needed no change to the walk. For pieces of 30% of a switch, 26 of 30
programs kept their bytes, and the slowest took 0.6 s. For 20%, 18 did. So carving should begin while the scraps are still large.
A room of its own for each slot would fit the scraps exactly, but placements run side by side and would fight for the same ones. It was not built.

Idle switches of 304, after the first versions of the outside programs at 80%. Each row adds to those above it:

| | idle | worst bytes |
|---|---|---|
| before | 0 | 21 |
| carving, once few switches are idle | 0 | 15 |
| a burst is placed eight at a time, and needless repeats go | 2 | 4 |
| idle switches are the last choice, whatever their price | 7 to 13 | 4 to 6 |
| **carving begins as soon as a burst is seen to fill the fabric** | 20 to 26 | 4 to 6 |

The second row gained nothing because a whole burst passed the test for crowding before any of it was placed.

| then, over 25 edits | worst edit | idle afterwards | drain of 20 |
|---|---|---|---|
| as above | 5.5 s | 20 | 14.6 s |
| no two new copies on switches that share a segment; compaction waits for a lull | 5.0 s | 9 | 31.5 s |
| **an edit is carved before it takes one of the last idle switches** | 4.4 s | 20 | 8.8 s |

## Against fullness

| workload | first versions | edits: median, worst | worst bytes | hops | drain of a fifteenth |
|---|---|---|---|---|---|
| `full-clos`, modular, 50% ¹ | 3.5 s | 0.8 s, 5.1 s | 8 | 6.9 | 4.3 s |
| the same, 70% ¹ | 5.1 s | 0.6 s, 6.4 s | 8 | 8.8 | 6.5 s |
| the same, 80% | 6.0 s | 1.2 s, 4.5 s | 6 | 8.8 | **41 s**, and one could not move |
| `full-clos`, outside, 80% | 6.2 s | 3.1 s, 4.4 s | 4 | 10.8 | 8.8 s |
| `full-clos`, tangled, 85% | 5.1 s | 1.0 s, 4.2 s | 15 | 9.8 | not run |
| `full-wan`, tangled-guarded, 80% ² | 3.6 s | **5.7 s, 22 s** | 5 | 14.2 | **19 s** |
| `full-mixed`, modular, 80% ² | 14.1 s | 1.4 s, **28 s**, and one 503 | 13 | 14.1 | **41 s**, and one could not move |

¹ Before the last two changes. ² Never tuned on, and 50 edits. Medians include edits of entries. No version carried more than its witness, which is
easy to beat, and each impossible edit was refused within 0.3 s. `tasuki place --time-limit 20` placed the outside programs in 18.3 s on two busy cores, with 7 bytes at worst.

## What was still open

[The next decision](draining-a-full-fabric.md) took these up.

- A drain is quick only if about as many switches are idle as it takes. A move may add no byte, and segments that nearly fill a switch seldom carve for free.
- On the WAN the slowest edits were acknowledged at once, and then waited 11 to 19 s for their switches' turns to be reprogrammed.
- With mixed models, an edit joins pieces to win back a byte, finds no room, and is carved again. Scraps that lack TCAM give many tiny pieces.
- A large table that was repeated while the fabric was empty stays so until its tenant's edit is carved.

## The rules in detail

A fabric of 32 switches or more is **crowded** once under 30% of them are idle, or the first versions that wait would fill it. Segments that were
cut for an empty switch fill only about three quarters of their hosts, so most of the free room is then in **scraps**.

| what | on a crowded fabric |
|---|---|
| a new copy | It prefers the fullest switch that holds it, and leaves some memory in every stage. If the switch has the room but not in the right stages, its residents are **laid out again**, which costs no further outage. |
| a first version | Its segments that would waste an idle switch are **carved**: cut into pieces of the size that the scraps have. That is taken if it adds at most one byte. Tables are repeated only where that saves a byte, and none that takes over half a switch. |
| an edit, once 60% of some resource is taken too | It replaces its old copies **in place**: one before the flip, on a switch that can begin its outage at once, and the others after it. A changed segment then has one copy for two outages. It prefers idle switches, but takes only as many as it frees, and any beyond 8% of all. With `min_copies` above 1 it prefers free room. |
| a segment that finds no room | It is carved, up to three times, before anyone else is moved. The other segments stay. There is no thorough search for want of memory. |
| a drain | If it takes more copies than there are idle switches, it [goes ahead of the spares](../../docs/operating/capacity.md). For a spare that finds no room afterwards, other switches are freed as in the background. |
| in the background | While under 8% of the switches are idle, the smallest segment that has its switches to itself is moved into scraps that hold it whole. That waits for 10 s without an edit. |

An empty switch of a smaller model than the usual one counts as a scrap. Each piece costs its packets about two hops. A program that needs more memory than the other deployments leave in the whole fabric is refused
before it is split, with the code `fabric_full`. The journal has the figures for [carving](carving-to-the-scraps.md) and for [edits in place](edits-in-place.md).

An edit also keeps off *disturbed* switches: those of a deployment that is changing its routes, or already rides out an outage. That deployment would need a detour and a way back.
