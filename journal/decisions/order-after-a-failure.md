# Order at a port after a failure

## The problem

With both leaves of a rack paused for 6 s, about 630 of 5,208 packets arrived behind ones that were sent up to 4.7 s later. A failure leaves a flow's packets in several buffers, and a repair let them all go at once.
A new world of the simulator, `--order`, was written first. It failed in 49 of its first 120 seeds, and showed a second cause: a hop that returned was used at once, while its backup still had earlier packets.

The invariant: later packets wait for earlier ones that are in sight. Whoever lets later packets go on without them marks the earlier ones, which count as `late`.

## Options

Only those in bold were built. The others were judged on paper.

| for resumed packets | verdict |
|---|---|
| Carry marks to the port, and sort there | Lanes could then share no entry, and every stateless packet would pay for marks. |
| Flood word of stuck packets, for which ports wait | [0.4.0 did that](../bugs/packet-order/stuck-packets-can-meet-a-register-late.md). Old words stopped ports, and resumed packets still raced. |
| Let the buffers go one after another, and the rack's last | It needs a round trip for each buffer, and one slow port would hold up all of a rack's flows. |
| **Entries of their own as far as the port, one set for each turn** | A port already orders its `Deliver` entries, and `close` already ends them. It costs route entries, in a repair's routes only. |

| for a hop that returns | verdict |
|---|---|
| Keep the backup, as before a register | A backup has no backups. With no leader, a healed fault would leave the flow unprotected. |
| Wait only while the backup refuses | A last segment with another port never refuses, and the backup's queue would still be passed. |
| **Leave the backup behind a barrier** | One round trip for each return. It moves a group off any hop that lives, so a planned outage can use it too. |

## What failed

- Turns were first ranked among the buffers known at the time. A buffer that was found a generation later then got a turn that was too early, in 2 of 120 seeds. The longest way to a port does not depend on the others.
- A port first gave resumed packets 2 s by the clock. On slow links they queued behind the rack's backlog for longer, in 2 of 148 seeds. Resuming them a moment sooner mended one. Now the clock starts only on a `flush`, which says that their way has broken.
- A port took a turn for ended if its switches were down. A rack that returns joins its switches one by one, so the first one's new packets passed the others' old ones.

## What it leaves

A barrier at first gave up after 1 s even if the backup was only slow, and packets that queue for a link cannot be marked. Seed 5035 of `--order` passed 289 packets that way, uncounted.
Now only the entry at which a barrier waits behind buffered packets runs the clock, and marks them. The price is that later packets wait for as long as the backup's queues take.
To count the passed packets instead was not built: no node knows how many of those that it has sent are still on their way.

Seed 61004 of `--order`, one of 40 fresh seeds, fails with and without that change. A flip resumed the packets that a barrier was waiting behind, so the barrier was answered. The packets behind it went on in the old routes, which deliver first.
The resumed ones are now counted as late. To keep the order, the leader would have to resume those behind the barrier too, in a later turn, and their node does not report them. That was not built, so the seed still fails.

Seed 791031 of `--order` passes 8 packets, and counts 1 of them as late. They had been run by a register's owner, and waited for a way to their rack. The owner then yielded, and passed later packets to its standby, which had a way.
So that is one more place that lets later packets go on, and it marked nothing. It now does, once its gate's last lot has left, and whatever a dead link later gives back to it is late too.
A first trial also fired after a planned `quiesce`, which passes no packet. The holder now records that it has quiesced.

A mark used to stop at a buffer that a flip had emptied, and so missed the packets that had been resumed. It now follows them to their port, which counts their whole turn.
That may count too many. To count at the port whenever old routes deliver first would need no message, but would call every resumed packet late in nearly every repair.

Seed 7016, at e1c294de, resumed three packets to a later segment, whose way to their rack was in hold-down. The next routes were laid before they had come to that wait. The leader resumes a wait in advance
only if it is on a way from an `Ingress`, or directly behind a `Resume`. So it resumed the later packets' wait, and not theirs. They count as late. To follow every `Resume` as well would mend it,
but needs a sign that the packets have all passed, or empty waits would be resumed for as long as they last. Nodes report closing only for a whole generation. That was not built.

A write that moves a row between steered shards could keep order the same way as a planned outage: the first segment would hold its packets, send a barrier, and stamp the new revision on the reply.
A table that is nearly full moves rows in most batches, and each would stop all the deployment's packets for a round trip. That was neither built nor measured.

Seed 820002 was taken for the owner's case, and is not. Its one packet had been written to the link to its rack in the instant before a cut of 2 s. Nothing else awaited that link, so neither end fenced it,
and the packet arrived on the healing. It was in flight behind the hop that failed, which the promises leave uncounted. The world's judge allows such a packet only 0.5 s, and was not changed, so that seed failed after this change too.

Packets inside a cut link were thought to come out when it heals, ahead of the session's end, since the kernel retransmits them. A fix for that changed nothing: every session is reset when it ends, so they are lost and counted.
A test now holds that. Only packets that the receiver's kernel already had, or that the network itself keeps, can come out late and uncounted.
To count them, the receiver would have to note what arrives over a fence time after it last spoke, and count that if the session then ends. That was not built.

Packets in flight behind a hop that dies can lose a race with the backup, and no node sees it. `late` is an upper bound: a switch that was cut off cannot know whether its source had a backup.
A port gives up its order when its holds are nearly full, since the packets would otherwise be dropped.

## The rules in detail

### Order at a register

A **lane** is one group of one `Ingress`, so all of a flow's packets in one generation share a lane. A packet with a register ahead has a **mark**: its generation, its lane, and its number
in that lane. Links count marks, and do not carry them.

A register keeps the highest mark of each lane and pass, and each port's newest generation. These travel with its cells, in every update and hand-over, and through a stop. A `Run` drops a packet with a lower
mark, as `overtaken`, at the moment when it would run it. That alone keeps the order. The rest only saves packets from being dropped.

The first segment gets frames as their hosts sent them, so it also remembers the last mark of at least 16,384 flows. It runs a packet with a lower mark if its own flow has not passed it.
It knows only the packets that it has run itself, on their first pass. Flows do not travel with the cells.

| when | what waits | for how long |
|---|---|---|
| a hop fails | Nothing. The group takes its backup. | |
| a better hop returns | Nothing. A group with a register ahead keeps its backup, until that fails or new routes come. | |
| that backup refuses | The group buffers, since the backup has earlier packets. | 1 s |
| each of a switch's ways to a register is lost, refuses, or has been silent for 0.45 s | The switch refuses, so that packets wait at their ingress. | until one takes packets |
| an owner's receipts are 0.3 s overdue beside a failure | It refuses too. | until a receipt comes |
| an owner awaits its cells or a vote, and a neighbour has been silent for 0.45 s | The same. | until it runs packets or passes them on |
| a generation resumes packets | The segment's other packets, until the resumed `Run` has closed its sources and run what they sent. | 2 s after the last came, for each pass, and until each live source has sent `flush` behind its packets |
| a switch reports buffered packets that a pending generation does not resume | The commit. The leader lays that generation again. | |

A repair also resumes in advance the groups whose hops the leader finds silent, and the `UNRUN` groups of earlier owners that have yet to get their cells.
An owner that still holds its packets at the commit hands them to that `Resume`, and does not run them. So they are sorted with the older packets that the repair resumes.

### Timers

| timer | length | if it is too short |
|---|---|---|
| the fence time | 0.9 s | A slow neighbour's packets in flight are lost, and a holder turns to the arbiter sooner. |
| a lease | 0.8 s, or two round trips | Packets wait at their rack. |
| a receipt is overdue | 0.3 s, and twice the recent lag | Packets wait unrun instead of at the gate. |
| patience for resumed packets, and for old routes that may never close | 2 s | Packets are dropped as `overtaken`, or reach their port late. |
| patience of a barrier behind buffered packets, and for a backup that refuses | 1 s | Packets are late, or are dropped as `overtaken`. |
| a firm refusal | 2 s | Packets are buffered further from their ingress. |
| a dead end | 4 s | The same. |
