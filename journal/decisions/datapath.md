# Taking Python off the packet's path

**Problem.** `kestrel` carried 1 Mpps of its 3. At 3,000 packets a second its nodes took 9 to 11 cores, and a
packet took 66 ms to cross. Python woke cold for every batch at every hop, and [hops rested](batching.md) to
make the batches larger. Rollouts waited out the same rests.

Figures are from `benchmarks/packets/line_rate.py` on `kestrel`, with 3,840 flows and 8 rows a table unless they
say otherwise. The machine was an otherwise idle one of 32 threads (EPYC, Zen 3), and each figure is one run.
Final figures are in [results.md](../runs/results-of-0.1.0-to-0.4.0.md#packets).

## What goes into C

- *The whole node, queues and backups included.* Not built. Closing, holding and rebinding would then exist twice,
  and the simulator would check the copy that does not run.
- *Each call into the loop atomic, and no other lock.* Not built. `Close` is sent once no outbox holds an entry's
  packets, and the thread could make one between the look and the send.
- *A thread that does only what needs no decision, and one lock.* Chosen. Whatever it cannot send at once stays in
  the loop's outlet, where the machine always looked. So the machine needed no new state, and the simulator still runs
  all of it. The price is that packets stand still during Python's turns. At first the turn to a backup took one too.

A message holds up the packets behind it, since a `Commit` must be seen first. Register writes come twenty times a
second and need not, so they have a kind of frame of their own.

One race was found by reading, and never seen. Links that had been held up went on while Python still had earlier
writes in an outbox, of which the thread knew nothing yet. A later write could have passed them, and the standby
would have ignored the earlier one for good. Outboxes are now flushed before any link goes on.

## Where the time went

| step | rate | cores | what was wrong |
|---|---|---|---|
| first version, bytecode, on a shared machine | 1 Mpps | 17 | 1.3 cores of page faults; 2.7 in the generator |
| machine code, one spare buffer, a native generator | 2 Mpps | 26 | the largest tenant's sender, and its switches, starved |
| that sender spread out, writes relayed, slow ports read every 20 ms | 2 Mpps | 24 | |
| slips counted natively, notices taken once a step | 2.4 Mpps | 26 | 3 Mpps delivered 2.8 |

**Page faults.** A Unix socket wakes its reader after the first 32 KB of a write, so most large frames arrive cut
short. Each got a fresh buffer. Now links pass one round.

**Python's share** at 3,000 packets a second was half of 3.1 cores. Nodes on the routes of register writes woke it
twenty times a second to change one number. With the thread swapping that tag, nodes take 2.7 cores. Most of what
is left is reports, and the owners' and standbys' own ticks.

**The kernel's share** is the largest. Hosts' datagrams alone cost 2.7 µs each: 1.2 to split a train in the sender,
and 1.5 to read the pieces on another core.

## Trains at the endpoints

With `UDP_GRO` on the endpoints' sockets (`trains=True` in `intake.py`), that cost nearly goes: reading fell from 4.2
cores to 0.5, and the senders' part from 3.8 to 0.7. At first it stayed off. The kernel counts a dropped train as one
datagram, so an endpoint that was paused under load could not say what it had lost. A
socket filter has neither a clock nor state, so it cannot tell that the reader has stopped. [The supervisor can](trains.md).

## Turning to a backup

A dead link's packets used to stand until Python had had a core, and had then sent them on one by one.

- *Look at the link's state for each packet.* That is a branch on every packet for an event of once a day, and what already
  waits for the link would still need moving.
- *Move the link's outlet to the backups at the end of the round.* Chosen. An exit lists its group's live hops, and each
  packet's origin says which group it took. It costs nothing until a session ends, and only until Python has heard.

Python can never disagree, since it chooses from the same list. If it holds earlier packets for that link, the thread leaves
the later ones alone, or they would overtake.

**The old figure measured something else.** It was the longest delay in the second after a kill. A trace of holds and turns
showed the leader's new routes arriving within 0.1 to 0.4 s, and their flip holding packets for 50 to 150 ms at each owner of
registers. The benchmark now also times the packets that are sent at the instant of the kill. On `medium` at 0.1 Mpps, on a
loaded machine, the slowest of those took 30 ms at the median of ten kills, and 32 ms with no kill. The old figure was 101 ms. On `kestrel` at 3 Mpps the worst of twenty
was 34 ms, and the old figure 185.

## Scheduling

At 2.4 Mpps, 15 s each on one cluster. All carried it.

| datapath threads | machine's cores | switches' wake-ups a second | median delay |
|---|---|---|---|
| `SCHED_BATCH`, off three cores (chosen) | 27.5 | 98,000 | 14 to 16 ms |
| ordinary, off three cores | 27.7 | 123,000 | 16 ms |
| `SCHED_BATCH`, on all cores | 27.6 | 103,000 | 14 to 16 ms |
| `SCHED_BATCH`, slices of 10 ms | 27.8 | 106,000 | 14 to 16 ms |
| ordinary, slices of 0.5 ms | 28.0 | 122,000 | 16 ms |

So keeping three cores for the control plane costs nothing, since the generator uses them meanwhile.

**Weights made it worse.** On a full machine the busiest switch got a sixth of a core and needed a third. So each
datapath was given a niceness by the demand routed through it, and the generator too ("priorities: a datapath's weight
follows the demand routed through it"). Offered 2.4 Mpps, the fabric then delivered 1.3 to 1.6, and a run of five minutes at
2.3 Mpps shed 26%. Ordinary threads waited 80% of the time while cores stood idle, most likely because the kernel
balances cores by weight. The host was also taking 5 to 7% of the time in those two runs, but a third on a quiet host still shed
7%. The next commit on `priorities.py` takes it out.

## The busiest switch absorbs every shortage

With trains, 3 Mpps held, but a drain of 80 switches and an edit every 3 s still lost 0.2%, as `hold_overflow` and `link_overload`.
The kernel gives light threads all that they ask for, so a shortage falls wholly on those that want most: the switches of the largest
tenant, which need 0.3 of a core, got 0.2. Flips wait behind their queues, and a hold has room for only 2.3 s of that tenant. Two things were changed
together, and the same drain then lost nothing.

- **Loaders go behind their switch.** A drain starts dozens, and they had shared what was left equally with the busy switches.
- **Batches grow to 40 ms while a node is starved.** Switches took 15 cores for 125,000 wake-ups a second, and 11 for the 64,000 of a full
  machine, at the same rate. At first any notice did this. But the burst after a flip brings one too, and the median delay doubled. It now takes
  a queue that has stood for 250 ms.

## Registers

Cells were collected and applied one by one in Python, which took 4.4 cores with a million flows. Two C functions
now do it. The reservation had seemed to be 8 bytes a packet against a measured 10 to 29. It was really 8 for each
register, and `kestrel`'s programs have up to eight. It was wrong in three other ways: a packet can write several
cells of one register, each message has a header, and a cell is sent at most once a tick however often it changes.
