# Measuring with real TCP

**Problem.** The project rests on two claims about hosts: that added bytes slow RPCs, and that a change of
program goes unnoticed. Counting our own UDP packets shows neither. So Linux's TCP was put on both ends
([goodput](../../docs/design/goodput.md), [real hosts](../../docs/tutorials/real-hosts.md)). The machine was shared throughout, with load
averages from 40 to over 300 on 32 cores.

## The first run measured the emulator

The guess was that slow links, and taking away the 1 s of credit that a link keeps, would be enough. At
2 Mbit/s, with mixed calls, one run each:

| | a call on an idle link | goodput with 2 bytes added | with 132 |
|---|---|---|---|
| 1 ms of credit | 107 ms | 1.12 Mbit/s | 1.02 (-9%) |
| 1 ms of credit, and no rests | 3.3 ms | 1.71 | 1.52 (-11%) |

On a full machine a node rests up to 25 ms to gather a batch ([batching](../decisions/batching.md)), and a call passes
eight times through a node. Eight connections could not even fill the link. That is the right trade at a million
packets a second and the wrong one here. A setting for the credit alone was written first, and became one switch for
both, `--exact-timing`. The benchmark now measures an idle call in every repeat, so that this cannot go unseen.

The load swung fivefold within minutes, so sizes measured one after another could not have been compared. They run side by side on
the same calls, and each is divided by the baseline of its own repeat. The baseline's mean at half load
ranges from 32 to 90 ms over the repeats, with their different calls; the cost of 48 bytes only from +8% to +26%.

## Goodput was first defined badly

Bytes over the time of the last reply said that adding 132 bytes *raised* the goodput of large calls by 21%:
the baseline had 1.33 Mbit/s of 2. The likely cause is one connection in a timeout at the end, with the link idle. Counting
only while the backlog lasts gives -14% (-14 to -13), and for small calls it agrees with counting bytes to within a point.

## The operator's 25%

It is inside what we measure, for the mean of mixed calls: +18% at half load and +33% at 80%. But the operator
blames fragmentation, and that is not the main cause. Small calls almost never gain a packet, and still lose
51%, because the same calls fill more of the link. A reply that just fills a packet does lose 21% to our 6
bytes alone, so near 25% can be had for any number of bytes by choosing the size. That case is shown apart.

## Does TCP notice a change?

Nothing in the forwarding had to be fixed: `tasuki up` only lacked a way to listen and deliver off loopback.
No run lost, reordered or reset anything. Two things fall short of "no retransmission".

**Delay.** With exact timing the round trip is 2 to 3 ms, and in one run the slowest ping took 18 to 33 ms during a
change, against 17 ms without. Linux answers such a pause with a tail loss probe: 0.9 in 1,000 segments during
changes, and 0.14 otherwise. The receiver reported each as a duplicate. We did not separate the holds at a
flip from the CPU that a change takes on a full machine. With the default rests there was one in ten runs, but
largely because a round trip of over 100 ms hides the pause. The test therefore holds the fabric to no drop, no
reordering and no reset, and leaves probes out: it would otherwise be a test of the machine's speed.

**An edit that adds bytes.** From 6 to 48 bytes under one echoed stream, three runs each:

| the hosts' MTU | dropped as `too_big` | segments resent | resets |
|---|---|---|---|
| 1500 | 34, 17, 12 | 87, 61, 31 | 0 |
| 1452, which leaves room for the budget | 0 | 0 | 0 |

The fabric could always report the smaller MTU, but then every tenant would give up the room that the
compiler has saved. It is left to the tenant, and `tasuki plan` shows the MTU before and after.

The test's first version counted 3 to 9 `too_big` drops during changes that caused none. They were from the
path MTU discovery before, reported late: its baseline was read while streams ran, and fresh counts from one
node made up for stale ones from another. It now reads the counts with the hosts idle, and found 0 in every run since.
