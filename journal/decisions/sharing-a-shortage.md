# A shortage of cores is shared out as delay

**Problem.** Beside stalled cores, `kestrel` at 3 Mpps shed 1 to 5% of its packets, and the machine seemed a quarter idle. Two to four tenants lost nearly all of that, up to a third of their traffic.
[The runs](../runs/beside-stalled-cores.md) have the tables.

## What turns a stall into a backlog

**The idle quarter is mostly not there.** Nodes may use 29 of 32 cores. Three stalls and three stolen cores leave them about 23, and in a drain they need 22. A trace of the scheduler on eight cores, one of them stalled,
showed 48 threads waiting and 0.56 of the nodes' seven cores idle. A fifth of the waiting was behind the stalled core. So a stall of 30 ms does little by itself. The machine is a few percent short for ten seconds.

**That shortage fell whole on a few lanes.** Spread over all traffic, 5% for 30 s is a delay of 1.5 s, and nothing is shed. Three things gathered it in one place.

1. A wake-up then waits 2 to 8 ms for a core, and a probe needs 15 to 25 of them. A lane's [window](a-window-for-each-lane.md) of 0.45 s includes the probes' period of 0.2 s. So it stops growing at a round trip of 0.3 s.
   Lanes with over 2 s of backlog had just that round trip, while their busiest switch wanted a core only 78% of the time.
2. A node's [weight](weighing-nodes.md) followed what it used. A lane that its window slows down uses less, and so loses weight. Any division of the cores was stable, however unfair.
3. A lane that gets a third of its rate is 2 s deep within a second, and is shed 4 s later.

Nothing told the scheduler which lane was furthest behind. Only the rack knew that.

## The design

- **Urgency.** A probe carries its lane's delay in the three spare bits of its group: one step for each 0.35 s, and four at most. Each node that it passes adds that many steps of niceness for half a second.
  A lane that is being shed has none, so in a lasting overload the heaviest traffic still gives way first. A switch of 0.7.0 echoes the bits unread, so there is no new protocol.
- Weight by use now goes up to ten steps for switches too. To stay ahead of an urgent node, hosts move from -11 to -15, and the control plane from -15 to -19.
- **Batches of 80 ms** while a lane has a backlog, the machine is over 75% busy, and the rate alone already asks for 40 ms. A port whose socket is small stays at 40 ms.

## Options

`medium` ran on eight cores, of which one or two were stalled. Other work moved their capacity between 0.7 and 1.4 Mpps, so runs minutes apart showed nothing. Instead, one cluster ran throughout, and its settings changed every few seconds.
The offered rate was steered to keep all traffic about 0.8 s behind, from an empty fabric each time. The figure is the worst tenant's backlog over the mean, in four trials each.

| | worst over mean | verdict |
|---|---|---|
| as it was | 2.6, 2.6, 2.1, 2.9 | |
| **urgency** | 2.0, 2.0, 2.0, 1.9 | Chosen. |
| a window of 1 s | 2.7, 2.2, 2.6, 2.7 | No gain. In a run with edits, 1.5 s tripled the packets that went through Python, since receipts became overdue. |
| both | 2.3, 2.5, 2.6, 2.1 | |

| at a fixed 0.7 Mpps, five trials each | cores of nodes and hosts, median (range) | verdict |
|---|---|---|
| batches of 40 ms | 3.14 (2.99 to 3.39) | |
| **80 ms** | 2.85 (2.73 to 3.45) | Chosen, while behind. |
| 160 ms | 3.27 (3.19 to 3.42) | Worse. Perhaps links are no longer trusted between batches, which was not traced. |

| also tried | outcome |
|---|---|
| Short slices for light nodes, by `sched_setattr` ([patch](sharing-a-shortage.patch)) | A probe's median round trip was 0.11 s against 0.10, and 0.15 with Python's thread too. No gain. |
| Urgent nodes may use the cores that are kept for the control plane | The drain took 6.6 and 11.6 s against 4.3 and 7.2, and losses did not clearly fall. Workers need those cores. |
| Have all racks wait when one lane is behind | Not built. One tenant's slow program would delay everyone. |
| Shed later | Not built. It only moves the threshold. |

## Wrong guesses, and a mistake

- **That packets in Python were the feedback.** Their number triples on a full machine, but at 0.6 µs each they take a few tenths of a core. They are mostly a symptom: a receipt that is 0.25 s late sends its holder to Python.
- **That the window was too short.** It is what limits the lane, but a longer one only moved the queue into the fabric.
- The first version had seven steps of urgency, and a limit of twelve on the sum. Once all lanes were behind, a switch with 0.09 cores weighed as much as one with 0.27, and the largest tenant still lost 45%.
  The trials above, and the runs with six stalled cores, are of that version. In four later trials on crowded cores, the worst over the mean was 2.2, 2.9, 2.9 and 2.4 with the present one,
  2.2, 2.7, 2.0 and 2.5 with the first, and 3.4, 2.9, 2.0 and 3.8 with none. That does not tell the two apart. The present one sent a third as many packets through Python.

## What it costs

While a machine catches up, every tenant's packets wait 20 ms longer at their racks. Nodes that no probe passes, such as standbys and those of a new version, are up to four steps further behind.
With six stalled cores a typical edit took 1.8 to 3.0 s, against 1.6 to 2.7. Without the right to raise priorities, only the longer batches remain.
