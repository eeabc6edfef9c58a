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

## The rules in detail

### Back pressure

An entry that has lost the hops of all its groups, or the use of its registers, sends `refuse` to its sources, and takes that back when one returns. They buffer in its
place, and may refuse in turn. They take no backup, which would overtake what is buffered. So packets wait as near their ingress as they can.
A standby refuses as soon as its ways to the owner and the arbiter are both silent. A stream's relays tell it so by `silence`.
A flip ends any refusal that is only for an overdue receipt, unless the new generation resumes the packets behind it.
A last segment also refuses if its switch has lost every other switch, and it needs one for some port. After 2 s that refusal turns *soft*:
its source heeds it only while another hop of the group does not refuse.
If the segment has no registers and another copy, the source takes that hop instead of waiting.

A group with no hop left may learn that one is gone for good: the neighbour answers a `recall` with `unbind`, or the generation is superseded. It sends `dead_end` back along
the way that its packets came. Their `Ingress` then buffers for up to 4 s, so that after a cut has healed its packets are still there for the routes that it has missed.
So does an `Ingress` with a register ahead that is woken by a commit which also names newer routes, if its endpoint lacks those.

A group's new packets queue behind its buffered ones. A port's packets leave their endpoint in the order in which they came. A new `Ingress` keeps them in its
**backlog** until no older one has any that wait for a link. What those have buffered then enters first, under the new version and with new marks.

A register's `Run` for resumed packets gathers them, sorts them by their marks,
and runs them before the generation's other packets.

### Waiting for a route

If a group has no route now, but will have one once the switches that are being reprogrammed, or are claimed for it, are
back, the generation marks it as **waiting**. It then buffers its packets though it has no hops. A `Resume` can wait too,
so the damaged generation still closes at once. The next generation follows when the route is there, or no longer will be.

- A switch that flows may be waiting for returns to service before it is reprogrammed again.
- They may need a switch that is being drained as well. So a drain that allows no drops does not end while flows wait.
- A switch that is leaving cannot empty while it holds packets, so they wait only for switches already being loaded.
- A generation is not `CLOSED` while it has buffered packets. Resuming moves them from its `balance` to the next one's.
- Only the build that began on a packet may finish it. So a damaged generation is replaced, and has closed, before
  the deployment flips to another build. Packets that a failure catches in the flip itself are dropped as `switch_failure`.
- A link that broke between two live nodes is in hold-down until both ends report it restored, or have had a `ping` answered and 5 s
  have passed, or 0.5 s while packets are buffered or a flow is stranded. A group that needs it waits. While its pings fail it is **dead**, and
  a switch with two dead links probes all of its own. A domain with two broken links to others has all such links probed.

A group also waits if it would have a route once **silent switches** woke, or dead links healed. A switch whose
supervisor says that it has no process is dead, and not silent. Such a wait holds back no flip and no drain.

The routes that drain a switch **relocate** the packets that would go on waiting there, by `Forward` entries of their own. Packets for a silent rack go to another of its switches,
and keep their turn at the port. If there is none, or they await anything else, they go to a neighbour and wait there for a route. A `waited` message carries their age ahead of them, so relocation gains them no time.
They stay, and hold the drain back until they are swept, only if no such switch has route entries to spare.

A rack that was told to drop a port's packets buffers them instead once it has lost its controller, since it would not hear of a new path.

### Sweeps

No packet expires in a buffer by itself, so with no leader nothing expires. A buffered packet is dropped, as `no_path`, in three cases:

- It is relocated to await a rack, and has been buffered for 14 s.
- Its deployment has filled 128 MB, or four fifths of what the others leave of 160 MB.
- The leader orders a **sweep**. A sweep drops only the packets that the node has buffered for 14 s, by its own clock, and that the sweep before it found there. So no order, however late or mistaken, costs a younger packet, or one that came while it was on its way.

The leader orders a node's next sweep only once the node has reported the last. It then waits as long as that took, up to 10 s, so that routes come first when controllers return.

Passing to a `Resume` that also waits on that node gains them no time.

| the packets | sweeps |
|---|---|
| wait for silent nodes or dead links | Every 1.5 s, from 10 s after this leader first saw them, or at once where they were relocated. If their deployment is deleted, they are all dropped at once. |
| wait for anything else | The same, but the second sweep comes 20 s after this leader first saw them, and none while routes are on their way. |
| are on a node out of the leader's reach | None. If one leader has missed the node for 15 s, its next routes order it to drop what it has buffered for over 14 s. |

A superseded `Ingress` whose port has left the endpoint counts what arrives as `no_path`, until it is removed, or a config gives its VNI to another deployment.

## Details that forwarding.md leaves out

These hold as of 0.7.0.

### No route

- **Packets wait as near their ingress as they can.** An entry with no way on *refuses* packets, and its sources buffer in its place.
- **Only the build that began on a packet may finish it.** So a damaged generation is repaired before its deployment flips to other segments. Packets that a failure catches in the flip itself are dropped as `switch_failure`.
- **Packets wait for a route that may come**, through a switch that is being reprogrammed, or is silent. A drain moves such packets to another switch.
- **Nothing expires while there is no leader.** The leader orders *sweeps*, which drop as `no_path` what has been buffered for 14 s. The node checks the age itself, so a late or mistaken order costs no younger packet.
