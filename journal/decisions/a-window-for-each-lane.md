# The backlog of a slow way waits at its rack

**Problem.** Offered twice its capacity, the fabric delivered 4 to 45% of that capacity, with delays of 20 s. Traffic within demand is let in for at least 4 s, since until then an
overload looks like a stall, and a stall must lose nothing. In those seconds the surplus went into the switches. Each queue was judged alone, the first hops took the cores, and every
backlog made its packets dearer: two more copies, fresh pages, silent neighbours, late receipts, and turns of Python.

The dilemma was only that the one way to slow a port was to drop its packets. **To hold a packet loses nothing, so that can begin at once.** Dropping can stay as patient as it was.

## Options

| | verdict |
|---|---|
| Shed sooner | A stall would lose packets. |
| Tune the limit that notices set | Not built. Once it had settled it carried about three quarters of the capacity, but it took 40 s to settle. Nothing in it bounds what is in the fabric. |
| Credit from hop to hop, for each deployment | Not built. Every hop would fill before the rack heard of it, so every packet would take the dear way through an outbox. |
| A rack reads its hosts only when cores are idle | Not built. It cannot see one slow switch, other programs could starve it, and the kernel counts a dropped train as one packet. |
| A pause at each notice | Not built. A notice says that a queue stands, and not how long it is, so the busiest switch would run dry in each cycle. |
| A window of time: no packet leaves while an answer is late | [Tried with the lease](a-lease-at-the-ingress.md#what-a-slow-path-does-to-each-design). It stops a starved way, and each answer lets the whole backlog go. |
| **A window of packets, clocked by the lease's probes**, chosen | It needs no new message, and the queue is the one in which packets await a lease. |

## The design

A lane counts the packets that it has sent since its last answered probe. That count limits nothing until an answer is 0.5 s late. From then on it may be at most

    0.45 s × the rate at which the lane has lately sent + 2,048

This is the law of TCP Vegas and FAST. A lane that is answered within the 0.45 s speeds up, by about half in each 0.2 s. One that is answered later slows down, to 2,048 packets for each
second by which it is later. So lanes that share a shortage get equal rates, and a lane below that rate is never held back, however slow its way is. A window leaves in four steps, or a
lane's whole window would travel as one lump, and the bottleneck would idle between two.

The rack's backlog is judged by the same `Trend` as every other queue, so the promise about stalls is unchanged. Shedding happens before a packet enters. What has entered is delivered.

## What it gains

`medium` with links of 10 Gbit/s and 3 Mpps declared, on five EPYC cores of a busy machine, which carry about 0.85 Mpps with no delay to speak of. One run for each row. Each step of the rate lasts 15 to 24 s.

| | offered | delivered from the 4th second on | delay at the end | nodes' Python, cores | afterwards |
|---|---|---|---|---|---|
| before | 1.7 M | 0.03 to 0.08 M | 24 s | 0.6 to 0.9 | 10 s to work off |
| windows, and a flip's backlog enters a turn at a time | 1.7 M | 0.34 to 0.67 M | 8 s | 1.2 to 1.5 | over 10 s |
| and it enters all at once | 1.7 M | 1.14 to 1.22 M | 0.2 s | 0.3 to 0.4 | 1.5 s, but some lanes stayed shed: see below |
| the same, mended | 2.4 M | 0.23 to 0.68 M | 8 s | 0.5 to 0.7 | 9 s |
| **and racks go ahead of switches** | 2.4 M | 1.14 to 1.30 M | 0.9 s | 0.4 to 0.5 | 4.5 s at 0.8 M, which is 94% of the capacity |

The second and third rows are not a clean pair, since shorter routes were rolled out during the first of them and not the second. An overloaded fabric delivers more than its calm capacity,
because its batches are larger. In the first 3 s it delivers only 0.55 M, while the half second of surplus that came before the first late answer is worked off.

Two more runs on those cores, once each:

- **A stall.** At 0.6 M, other programs took nine tenths of the cores for 2 s. Nothing was lost, and the delay was back at 65 ms after 6 s.
- **Edits and a drain in an overload.** At 1.6 M, with three edits and a drain of 16 switches, 0.78 to 1.17 M were delivered, the drain took 7.9 s, and every packet was right or counted.

## What went wrong

- **A flip poured the backlog into the fabric.** A new generation took its port's backlog 2 MB at a time. Between two turns its rule diverted new packets, the loop gave up its hold, and Python sent those packets with no window.
  A port with leases now takes its whole backlog in one turn, since that is only a copy.
- **Lanes stayed shed after the overload.** A probe leaves with a batch, at the same reading of the clock. I counted that batch as sent after the probe, and merged it with the next ones, so few packets were ever answered.
  The rate came out at half the true one.
- **The backlog moved to where no probe looks.** Probes end at the last segment. At nearly three times the capacity, racks spent their share of the cores on reading the surplus, and 4 million packets queued to be delivered.
  Their hosts' sockets filled too, which turned trains off and made each datagram ten times as dear. A rack's work cannot be slowed by any window, so a rack now weighs four times as much as a switch that takes the same time.
  Like [all weights](weighing-nodes.md), that needs the right to raise a priority.
- **A lane that caught up for a second was no longer shed,** and gathered 5 s of backlog again. The verdict now outlasts the window by 4 s.
- **A full hold counted as `no_path`.** Some runs had 2,000 to 60,000 such drops. By reading, there were two ways to that: the lease had lapsed between two late answers, or another lane had taken the room.
  A packet with no room is now shed if its lane has a lease, or has had a late answer in the last 4 s. One run at 2.4 M then had no `no_path`, but not every earlier run had any.
- **So did a flip's backlog.** It has entered, so it cannot be shed, and it looked for room twice: in the buffer, and then in the new routes' hold. It is in memory already, and now needs no room for either move.
  What comes meanwhile and does not fit is shed before any count has shown it. This was found by reading and by small tests, and the overloaded runs were not repeated.

## What is open

- The backlog of the first seconds is delivered, however old it gets. In the runs above the slowest 1% of packets took 12 to 20 s. To drop it from the front would need a reason for packets that have entered.
- Packets that a rack has buffered for a barrier or a denial leave with no window.
- Only the native datapath has windows. They change when a packet leaves, and nothing that the simulator checks.

## Holds were not what a flip costs

The native hold was first wanted for flips, since a held packet costs about 0.6 µs in Python. But five minutes of `kestrel` at 3 Mpps send only 1 million packets through holds, 3 million through gates
and 0.3 million through barriers' buffers. That is 3 core-seconds, and the drain's generations alone take about 64. Nodes' Python was sampled by its own processor time, on `medium` at 0.3 Mpps with ten edits and a drain:

| | share of 23 core-seconds |
|---|---|
| reports to the controller | 20% |
| applying configs | 14% |
| messages from neighbours | 10% |
| echoes of the controller's keep-alives | 6% |
| flushing links at the end of each turn | 6% |
| **everything that touches a packet** | **3.5%** |

So only a rack's packets wait inside the loop, where a stall can put millions. A switch's holds and a barrier's buffers stay in Python, as whole batches.
