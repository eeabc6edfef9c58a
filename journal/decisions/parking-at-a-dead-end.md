# Parking packets at a dead end

> **Superseded in part.** Buffering and `Resume` stand. Resumed packets are now put in order at a register by [marks](../../docs/design/forwarding.md#order-at-a-register).

**The problem.** A failure may cost one second of packets, and after that only those with no path.
A hop has one backup, so two failures on one lane leave a *dead end*, where packets were dropped until the leader
had laid new routes. The independent check found it. After 80 of kestrel's switches were killed at once, 571
packets that had a path were lost, the last 5.1 s after the failure.

**The wrong guess** was that this is a matter of speed. Putting repairs first in the planner brought it to 146
packets and 1.85 s, and the next step was to be routing in parallel. But no speed is enough. A new leader takes
five seconds to arrive, and two *silent* failures in a row take 1.8 s just to find, since the second lies on a
backup that nobody was using. The packets have to outlast the repair, however long it takes.

| option | why not, or what it costs |
|---|---|
| Backups for backups | Covers two failures, not three, and every switch added to the graph forces a new generation when it is reprogrammed. Not built. |
| Nodes route round the dead by themselves | The packet would have to carry what it has found dead, and it has two bytes. A graph that changes under its `close` markers no longer proves a switch empty. Not built. |
| An alarm runs upstream, and the endpoint holds new packets | The held packets are untouched, so any later version can take them. But only the last segment knows a packet's port, so one dead rack would stall all the tenant's other flows. And it loses what enters before the second silent failure is found. Not built. |
| **Park where the way ends, and let the next generation pick up** | One more kind of entry. Only the packets that would have been dropped wait. |

**How.** The node keeps the packets and reports the dead end. The planner reads from the old graph what was to
happen to them next, and adds a `Resume` entry with a route to that step. It is a hand-over, of packets instead of
cells, and closes by itself in the same way. The old generation counts as open while anything is parked, so the
proof that a switch is empty, and the count of what a crash lost, needed no change. The planner also picks up at
dead ends that it can foresee, or else a quiet tenant would need a second generation for its first late packet.

In the simulator, with up to five switches of one deployment's routes failing together and no leader for the next
4 s (`tests/rollout/test_failures.py`, 40 seeds; parking was turned off by giving it no room):

| | seeds that lose packets with a path | packets lost |
|---|---|---|
| killed, without parking | 37 | 116 of 4,040 |
| frozen, without parking | 37 | 2,105 of 3,640 |
| killed or frozen, with parking | 0 | 0 |

The runs on real clusters are in [the promise check's history](../runs/what-the-promise-check-found.md).

**What I missed.** A review found that only *proposing* a flip waited for parked packets. One that was already
pending was committed over them, and lost 19 to 41 packets in three layouts. And parking does nothing for a flow that
the new routes leave stranded. In a soak, 80 switches died while a tenant's other copy was being reprogrammed. The copy
was back after 1.4 s, but its routes waited 4 s more behind the other repairs, and 110 packets were lost. Stranded flows
are now repaired with the rest (both 5d7d6e9). That only shortened the loss: the last section ends it.

**What it costs.**

- Resumed packets arrive late, and may be overtaken by later ones of their flow.
- A packet with no path is counted when the next generation says so, and no longer at once.
- Half-processed packets can be finished only by their own version. So a deployment whose routes are damaged is
  repaired before it flips, which adds one generation to an edit that meets a failure.
- A node parks for about 20 s and up to 128 MB. With the control plane away for longer, the old fault is back.

## Waiting for a switch that is being reprogrammed

**The problem.** Those 110 packets had a path: a switch that we take out for a moment has not failed. I had thought the
case rare. In the simulator, with three tenants editing all the time on a small Clos fabric and 2 s to reprogram, *one*
killed switch was enough to drop packets as `no_path` in 102 of 264 runs, 1,790 in all. With waiting it is none of 264.
`tests/rollout/test_waits.py` has a few of those runs.

| option | why not, or what it costs |
|---|---|
| Put off the repair until the switch is back | No new state. But a crash's losses are counted only when its generation closes, and a reprogramming may take 10 s where counts have 5. Not built. |
| Repair, but leave the parked packets in the old generation | That keeps it open just the same, and new packets of the stranded flow are still dropped. Not built. |
| Park at every way that has no route | A dead rack's packets would fill the parking and be counted 20 s late. Not built. |
| **Mark the ways that will have a route, and move the packets there** | The planner has to foresee which those are. It asks only whether the nodes that they need will be in reach, and lays no routes. |

**What went wrong on the way.** The first version lost nothing, and made a new generation every 0.2 s for as long as the
packets waited. A waiting `Resume` was reported as parked only after its successor had been proposed, so each generation
left something for the next. The planner now picks up at those too while an older generation can still fill them.

A test with a frozen switch lost packets just after the allowed second, as `switch_failure`. A backup had led them to
another neighbour of that switch, and the simulator lets a first batch through to any silent node. A real link does so
only within 0.17 s of hearing from it. The test now tells the simulator when the switch has been silent for a second.

A flow that needed both a switch being reprogrammed and one being drained was still dropped, and for the whole of the
maintenance: recalling the drained switch did not help yet, so its drain ended. It now counts as one that will be back,
and is not handed over while flows wait.

**What it costs.** A drain may end one reprogramming later. An edit of that tenant flips only after the wait.
Up to 10 s of a flow leave in one burst, for which no capacity is reserved, and share the node's 128 MB with other
tenants' parked packets.
