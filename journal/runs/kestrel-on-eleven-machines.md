# `kestrel` on eleven machines

## The questions, written before the run

[Placement](../decisions/changes-of-machine.md) now has a packet change machines 0.94 times instead of 3. Eleven namespaces on twelve cores could not say what that gains:
their cables are memory, and at 0.2 million packets a second the cores were full, and edits took 30 s.

1. Do eight machines of 8 cores, with three more for the control plane, carry 3 million packets a second for five minutes, through edits and a drain, with none lost and edits live in 2 s?
2. What do four and two machines carry, and what could their network carry?
3. When the leader's machine is lost, and then one with switches: are flows back in 1.5 s, edits live where they can be in 5 s, and copies back in 30 s?

## The answers

At b0eb7a2d, on a workload of a fresh seed, one run each, in 33 core-hours. The machines were virtual, and their network a tunnel on their own cores, so speeds vary between runs.
The driver was `benchmarks.packets.line_rate_machines`. No packet came back wrong. In the runs that lost no machine, every missing packet was counted.
Flows' counts skipped in each run that shed packets, and in no other. Those skips were not matched to the drops.

### Rates, for 35 s each

| machines | with none lost | beyond that, offered and delivered | bulk TCP into each machine | what that would carry, by the busiest machine |
|---|---|---|---|---|
| 2 | 0.5 Mpps | 1 and 0.86; 1.5 and 1.01 | 1.1 and 3.1 Gbit/s | about 5 Mpps |
| 4 | 1 Mpps | 1.5 and 1.48; 2 and 1.94; 3 and 2.37 | 2.2 to 2.5 Gbit/s | about 5 Mpps |
| 8 | 2.5 Mpps | 4 and 3.02, most of the rest being over the tenants' demand | 2.0 to 3.0 Gbit/s | about 6.5 Mpps |

At 6592c82d eight machines had carried 1 Mpps with none lost, and 2.26 of 3. A packet of 256 bytes now puts 203 bytes on the network, where it put 770. Two and four machines are short of cores.

At 2 Mpps on four machines, one machine's nodes fenced six neighbours, all on one other machine and within 0.2 s. **7,335 packets were counted as `switch_failure`, with no failure injected.**
Tenants saw gaps of up to 2.4 s in that step. My guess is that nothing at all passed between the two for a second, which is a cut by any sign. The logs cannot rule out
[the stricter test for congestion](../decisions/signs-that-a-neighbour-runs.md#a-network-that-answers-at-once-is-not-full). No other run without a fault had any `switch_failure`.
Two likely causes were [reproduced and mended](../decisions/signs-that-a-neighbour-runs.md#prompt-datagrams-do-not-show-that-a-session-could-have-answered) later.

### 3 Mpps for five minutes, with 100 edits and a drain: missed

2.90 Mpps were delivered, so 3.0% were lost. 58 of 60 tenants lost nothing, and one had 998 packets of `over_demand`. All the rest was the largest tenant's: 26.7 million as `fabric_overload`, and 127,021 as `hold_overflow`.
Half of all cores were idle. But one machine with a rack of that tenant was 85% busy with 25 threads wanting a core, and its hottest switches spent more time in Python than in their datapath.
A profile of three, at 4 Mpps, shows them moving packets through outboxes, as they do once a link has a queue. The price for changes of machine draws a chain onto one machine, and nothing prices that machine's cores. That is the next thing to try.

Edits were live after 1.36 s at the median. 98 of 99 took under 2 s. The one that came with the drain took 4.5 s, and is the p99. The drain of 80 switches took 5.1 s.

### Losing two machines, at 3 Mpps

The leader's machine was cut off and killed, and 30 s later one with 159 switches and 56 racks.

| target | seen | |
|---|---|---|
| Flows between living racks are back in 1.5 s. | Of the 49 tenants with all their racks, four had a gap of 1.7 to 2.3 s, read every 0.2 s. None of the 49 had a drop for a failure. The other 11 tenants' living flows were not told apart. | missed |
| No edit waits over 5 s. | 8 of 40 did. Three took 6.4 to 11 s after the leader's loss: the next led after 1.8 s, but split no edit for 5.4 s more, which was not traced. One took 5.4 s beside the repairs. Four took 7.6 to 15.5 s while copies were being rebuilt, with steps of up to 1.2 s. | missed |
| Copies are back in 30 s. | All 105, after 27.9 s. | met |
