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

## The figures in full

### The figures

The column `2` is the measured value, and the rest are changes from it in the same repeat: median (range).

| goodput, Mbit/s | 2 | 6 | 48 | 78 | 132 |
|---|---|---|---|---|---|
| mixed | 0.89 (0.89 to 0.90) | -1% (-1 to 0) | -6% (-7 to -5) | -10% (-11 to -10) | -16% (-17 to -16) |
| small | 0.73 (0.73 to 0.74) | -1% (-2 to -1) | -15% (-15 to -15) | -23% (-23 to -23) | -34% (-34 to -33) |
| large | 0.92 (0.91 to 0.92) | -1% (-1 to 0) | -5% (-7 to -4) | -9% (-9 to -8) | -14% (-14 to -13) |
| boundary | 0.92 (0.92 to 0.92) | -9% (-9 to -8) | -17% (-17 to -16) | -22% (-22 to -21) | -29% (-29 to -29) |

| mean completion, ms | 2 | 6 | 48 | 78 | 132 |
|---|---|---|---|---|---|
| mixed, 50% load | 44 (32 to 90) | +2% (-13 to +7) | +18% (+8 to +26) | +31% (+27 to +36) | +60% (+51 to +73) |
| mixed, 80% load | 141 (98 to 214) | +3% (0 to +5) | +33% (+21 to +37) | +65% (+51 to +86) | +211% (+87 to +300) |
| small, 50% load | 7 (7 to 9) | +3% (+2 to +38) | +51% (+46 to +59) | +100% (+93 to +108) | +250% (+238 to +274) |
| boundary, 50% load | 11 (9 to 12) | +21% (+19 to +25) | +69% (+50 to +87) | +121% (+76 to +148) | +237% (+163 to +322) |

| median, ms | 2 | 6 | 48 | 78 | 132 |
|---|---|---|---|---|---|
| mixed, 50% load | 13 (11 to 23) | -1% (-5 to +5) | +24% (+19 to +41) | +55% (+33 to +78) | +107% (+80 to +140) |
| mixed, 80% load | 82 (60 to 147) | 0% (-10 to +5) | +37% (+20 to +53) | +91% (+63 to +98) | +269% (+168 to +449) |
| small, 50% load | 5 (5 to 6) | +3% (+2 to +4) | +47% (+43 to +54) | +103% (+97 to +107) | +287% (+269 to +304) |
| boundary, 50% load | 6 (5 to 7) | +24% (+19 to +43) | +106% (+56 to +124) | +167% (+100 to +216) | +277% (+215 to +370) |

| 99th percentile, ms | 2 | 6 | 48 | 78 | 132 |
|---|---|---|---|---|---|
| mixed, 50% load | 335 (164 to 828) | -2% (-11 to +15) | +43% (+7 to +64) | +39% (+19 to +72) | +51% (+42 to +95) |
| mixed, 80% load | 891 (605 to 1209) | +2% (-9 to +5) | +34% (+9 to +36) | +40% (+11 to +50) | +94% (+40 to +117) |
| small, 50% load | 30 (24 to 67) | +4% (-2 to +217) | +56% (+26 to +109) | +115% (+64 to +137) | +198% (+164 to +390) |
| boundary, 50% load | 49 (41 to 60) | +30% (+22 to +56) | +78% (+53 to +105) | +161% (+89 to +197) | +374% (+164 to +463) |

| bytes added | stands for |
|---|---|
| 2 | The tag alone. **The fabric cannot add 0**, so this is the baseline. |
| 6 | A program that Tasuki splits well. [results.md](../../docs/reference/results.md) has what each workload's worst program adds. |
| 48 | The budget. |
| 78, 132 | The tag, and the median and the worst that a Hermes-style greedy split carries on `kestrel`. |

| mix | request | reply | |
|---|---|---|---|
| mixed | 300 B (1.0) | 1 kB (1.3) | Log-normal: the median, and sigma. The sizes are our choice, and no trace. |
| small | 100 B (0.7) | 200 B (0.7) | Like a cache's. |
| large | 300 B (1.0) | 30 kB (0.5) | Nearly every packet of data is full. |
| boundary | 100 B | 1,446 B | **Contrived**: the reply just fills a packet of the baseline. Any further byte makes it two, ours too. |

### The method

```
unshare -rn .venv/bin/python -m benchmarks.goodput.measure record.jsonl      # about 12 minutes
.venv/bin/python -m benchmarks.goodput.report record.jsonl goodput.png
```

One cluster has a lane for each number of bytes: two [real hosts](../../docs/tutorials/real-hosts.md), and a program that the
compiler has to split across one link of 1 Mbit/s, with an MTU of 1514 and a queue of 16 kB. Its second table
matches on every carried byte. Requests, replies and ACKs all cross that link in the same direction, as they
cross a program's cut. TCP is CUBIC, with eight connections that stay open and the path's MTU already known.

All lanes get the same calls at the same time. Goodput counts requests and replies while a backlog lasts, 8 s
or more. Completion time is for 20 s of Poisson arrivals (370 to 2,500 calls), from when a call was due. The load is
a share of what the baseline can carry, so the same calls load the other lanes more: at 80%, the lane of 132
bytes is close to overload.

### How far to trust it

- The link is slow so that it sets the result, and not the emulator. For small calls, counting bytes predicts
  0.74 Mbit/s, -15% at 48 and -33% at 132; the table has 0.73, -15% and -34%.
- The machine was shared, with a load average of 44 to 175 on 32 cores. A call on an idle link took 4.5 ms (3.5
  to 4.8). That is a tenth of the mixed calls' mean at half load, but most of the small ones', where it dilutes the changes.
- A 99th percentile rests on 4 to 25 calls. Some ranges show it.
- The cluster runs with `--exact-timing`. Otherwise a link would keep 1 s of unused capacity, and bursts would not queue.
- A link charges a packet after sending it, so a packet waits for those ahead and not for its own bytes. Nor
  does it charge Ethernet's 24 bytes of preamble, checksum and gap, which would make the shares a little smaller.
- Where propagation or the server takes most of a call's time, as on a fast and idle network, the changes
  will be far smaller. The changes in goodput do not depend on that.

## Details that real-hosts.md leaves out

These hold as of 0.7.0.

### What TCP sees

`unshare -rn python -m tests.live.real_hosts` echoes three streams of up to 4 Mbit/s through both programs. Meanwhile
it edits the firewall, which moves its registers; edits the balancer's tables; and drains the registers' owner
and every switch that runs the balancer. Five runs of each kind, with an earlier release on a shared machine:

| | dropped, reordered, reset | resent during the changes | resent with nothing changing |
|---|---|---|---|
| by default | 0 | 0 of 26,691 segments | 8 of 24,968 |
| `--exact-timing` | 0 | 102 of 113,798 | 8 of 57,778 |

Every resent segment was a tail loss probe for data that had arrived. With a round trip of 3 ms, Linux sends
one after less than 10 ms of silence, and on a busy machine a change can delay a packet that long. That can
happen by default too, but seldom does.
