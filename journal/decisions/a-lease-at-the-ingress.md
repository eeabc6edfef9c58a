# A lease at the ingress

> **It works in the simulator, and no real node has it.** The code is [a patch](a-lease-at-the-ingress.patch) to `NodeMachine`, which applies to `8b6fc97f`.
> [The plan](#the-native-side) says what the datapath still needs.

## The problem

A failure may cost the packets of one second. But a rack sends into a broken path until bad news reaches it, and `Refuse`, `Doubt` and `DeadEnd` travel hop by hop, each behind its own timer.
Two silent links in a row take 1.8 s to find. An idle link is found dead only by a packet, however long after the failure. What has left the rack by then is half processed, and dies with its switch or its version.

The idea is to turn that round, so that silence stops the rack. A design review expected it to end four known issues, bound eight, and replace those three messages.

**The result: it ends two, bounds two more, and replaces only `Doubt`.** It is worth building, in a form that differs from the review's in two ways. As first drawn, it stops a slow path altogether.

## The design

*A packet leaves its rack only if a probe of its lane has come back that left at most 0.8 s earlier.* Other packets wait at the rack, unrun, where any version can take them.

| rule | why |
|---|---|
| A port that has had a packet in the last 2 s probes each lane every 0.2 s. Probes do not await each other. | An idle fabric sends nothing. |
| A probe takes the hop that the next packet would, and ends at the last segment. It carries its way back. | A lost rack stops no flow to another. Switches keep no state. |
| **It passes every queue.** | A queue is no failure. To prove a way whole, a probe need not be behind anything. |
| **A lease lasts two round trips, if that is over 0.8 s.** The shorter of the last two counts. | A starved machine keeps its leases. One late answer may only have waited out a pause. |
| At steered shards it divides into parts, and the rack needs all. It follows every further pass. | Nobody knows which way a packet will take. |
| An entry that could only buffer *denies* the lease. Only then does the rack report its packets as `buffered`. | A slow way must not make the leader lay routes. |
| A last segment that has the probe straight from its rack sends it one hop further, to any switch. | Otherwise a leaf with no uplinks grants leases. |
| A new generation starts with a lease, dated from its installation. A busy port probes it while it is dormant. An invited rack starts with none. | Binding has just tried every link. Otherwise each flip would hold packets for a round trip. |
| A group that awaits a barrier is probed by the hop to come. | A ride-out is no failure. In six `--rides` seeds with no fault, none of 1,180 answers was a denial. |

The lease needs a clock that runs while the process is paused. `NodeMachine` takes it as `lease_clock`, and has no leases without one.

## What it ends

All figures are from the simulator, in which a hop takes about 20 ms. One flow sends ten packets a second. "Last" is how long after the failure the last lost packet was sent.

| known issue | lane | without | with | verdict |
|---|---|---|---|---|
| Two machines are cut from each other | busy | over 1 s in 15 of 30 fresh timings, at worst 1.9 s | in none, at worst 0.6 s | **ends**, for that test's one layout |
| A switch loses every way on | idle, cut 3 s before | 21 lost, last 5.0 s | none | **ends** |
| | busy | 21 lost, last 2.0 s | 7, last 0.6 s | within the promise |
| A switch with half-processed packets misses a flip | idle, cut 2 s before | 21 lost, last 4.0 s | none | |
| | busy | 21 lost, last 2.0 s | 7, last 0.6 s | **bounded**. Its test sends at the moment of the cut, and still fails. |
| Every copy falls silent while its links are idle | idle, silent 2 s before | 10 lost, last 2.9 s | none | the loss is **bounded**. The wait for a new copy stays. |
| | busy | 2 lost, last 0.1 s | 7, last 0.6 s | |
| A machine returns that was given up, or before the leader has heard | busy | 16 lost, last 0.2 s after the healing | 12, last 0.1 s | **stays** |
| Packets are overtaken before a later register | busy | 3 lost, last 0.2 s | the same | no change |
| Packets await a receipt, with several passes | busy | 6 lost, within 0.6 s | 8, within 0.8 s | no change |
| Cores are so short that packets run seconds late | | | | stays, by design: probes pass queues |
| A neighbour is fenced although it runs, or takes a crash for a fence | | | | not tried: the simulator has neither |

The counts for silent copies come from the simulator's rule that a silent neighbour gets one first batch. With that rule off after 0.2 s, neither side loses more than one packet.

**Why the returning machine stays.** Its rack and the last segment are on the same side of the cut, so probes come back. They must: the rack's flows to itself have a path, and nobody knows a packet's port before it has run.
Packets for other racks then wait *behind* the last segment, and die with those routes. No rule at the ingress can both serve the local flows and foresee the healing. The mend is to let such a switch hand its finished packets to the next routes.

| world | 40 fresh seeds each: failed, without and with | `switch_failure` and `overtaken`, without | with |
|---|---|---|---|
| `--paths` | 0, 0 | 195 of 21,160 | 82 of 22,113 |
| `--lasting` | 0, 0 | 43 of 27,693 | 11 of 29,148 |
| `--stops` | 0, 0 | 12 of 1,021 | 9 of 1,149 |
| `--order` | 1, 0 | 286 of 70,893 | 309 of 73,642 |
| `--rides` | 0, 0 | 47 of 13,674 | 40 of 13,065 |

Probes change the draws, so a seed has other faults on each side. These runs say that the lease breaks nothing common. They are far too few to show a gain, or a fault of one run in a thousand.
The seeds are 791000 to 791039, and the one that failed is 791031. 20 seeds with steered shards passed too.

## What a slow path does to each design

Two segments on spines, and no failure. *Starved* gives the switches one turn in three, or one in nine. *Held* is the part of the packets that waited at the rack, which on a real node means Python.
*A deep queue* is links that carry about half of what is offered, for 20 s.

| design | one turn in three: median delay, held | one in nine | a deep queue: held | an edit behind that queue |
|---|---|---|---|---|
| No lease | 0.6 s | 1.6 s | | 38 s |
| The review's: probes go behind packets, and a lease is 0.8 s | 0.7 s, 42% | **nothing arrives** | 80% | 6.9 s |
| A window: the same, and each answer lets go 0.8 s of the oldest waiting packets | 0.7 s, 48% | **15 of 200 arrive**, after 24 s | 90% | 12 s |
| Probes pass queues, and a late answer covers the packets that *came* within 0.8 s of its probe | 0.7 s, 45% | 4.7 s, 100% | none | 38 s |
| **Probes pass queues, and a lease lasts two round trips** | 0.6 s, 5% | 2.1 s, none | none | 38 s |

- **The review's design stops** once an empty path's round trip passes 0.8 s: each answer has expired when it comes. At 3 million packets a second, delays of seconds occur with no failure.
- **Dating the lease by arrivals** was my first build. It keeps the exact bound of 0.8 s at any speed, and never throttles. But on a starved machine every packet goes through the rack's buffer, just when cores are short.
- **The chosen design** gives that bound up: a failure costs two round trips, where those are over 0.8 s. Such a machine already loses packets that are seconds old.
  It still holds packets when the round trip *jumps* by over 0.6 s, until two answers have come. No design can tell that from a failure.

An idle lane's first packet took 0.41 s and not 0.22 s: one round trip to the last segment. A busy lane's took 0.21 s either way. An edit held no packet at the rack.
On real nodes in one process, with probes through Python and one hop to the segment, the first packet took 2.1 ms and not 0.5 ms (medians of seven).

**As flow control, no.** Probes behind packets do move a backlog to the rack, where a flip need not wait for it, and that edit took 7 s and not 38.
But delay cannot tell a full path from a starved one, and a window of time then throttles the starved one to nothing. The 7 s were also luck: each grant empties the rack's whole backlog into the queue again.
If that gain is wanted, let the switch with the long queue say so, and pace the release in bytes. Keep that apart from the lease.

## What it replaces

Each message was suppressed at its sender.

| taken out | without a lease | with it | verdict |
|---|---|---|---|
| `Doubt` | A pod that is cut off for a moment loses 1.5 s. | That test passes. | **Delete it**, with `doubts.py`, `is_doubted` and `_undoubted` in `emulator/node/links.py`. Silent backups are then found in turn, 0.9 s each, while packets wait at the rack. |
| The message `DeadEnd` | The tests that it was written for pass too. | They pass. One test of counts sees its waiting packets later. | Unproved. Invitations seem to have replaced it in those tests. It speaks of ways behind the last segment, which no probe sees. |
| `learn_of_missed_routes`, with the three messages | | A rack that has missed two commits loses 3.7 s. | Keep it. The stale routes are whole, so they grant leases. |
| All of `Refuse` | | With no leader, a leaf with no uplinks keeps flows that its twin could carry, and loses them. | Keep it. A soft refusal steers, and a lease can only stop. |
| Firm refusals alone | | The cut between two machines loses over 1 s in 7 of 16 timings. With two grants needed after a denial, in 2 of 12. | Keep them. |

**The counter-example for firm refusals.** An owner's receipts are overdue, and leases are denied. 1.3 s after the cut it can run again, for 0.1 s, and is then stuck once more. One probe passes in that gap.
The grant lets the rack's whole backlog go, and it is lost at a switch that the leader does not hear. With refusals as well, that backlog was not lost in any timing. Planned barriers also give up by refusals.

With all three messages out, 100 seeds of those five worlds passed. So did 100 with only `Doubt` and `DeadEnd` out. Only the written scenarios found these cases.

The patch adds about 350 lines to `src/`, and `Doubt` would take about 100 away. It deletes nothing yet, since real nodes still need `Doubt`.

## What went wrong

- A leaf granted a lease in the very turn in which it lost its last uplink, since it judged by its last refusal. An entry is now judged afresh for each probe. `Refuse` had hidden that.
- The expected failure for overtaken packets began to pass, only because its lane was idle. With a lease taken first, it fails as before. Tests that need a loss must call `take_a_lease`.

## What is open

- A rack that gets its config late dates its first lease too late, by as much. A link that broke after it was bound, and before that, is then missed for 0.8 s.
- A probe divides at each set of steered shards, so three sets of four make 64 parts. Join the parts at the switches if that occurs.
- One silent shard stops its whole lane.

Of 1,102 tests in `tests/rollout` that inject faults, eight still fail with the patch. 100 tests of `tests/simulator` passed and one failed. The rest of both folders was not run.

| test | why |
|---|---|
| `test_late_counts.py`, two cases of a copier that answers | They need packets that are feared lost, and those now wait at the rack. The rest of each case passes. |
| `test_waiting_packets.py`, of unknown fate | It needs a loss too. A probe seems to use up the simulator's first batch into the silence. That may flatter the counts above, within the lease. |
| `test_stops.py`, a packet inside at a restore with no leader | An expected failure passes, since its one packet awaits a lease. The issue is not mended. |
| `test_healing.py`, flows that lose every copy | An expected failure passes, since nothing is lost. Make it assert the wait, which stays. |
| `test_shown_counts.py`, two | An age is 0.1 s and 0.2 s outside its limit. Not traced. |
| `test_restore_sources.py`, a retirement | The scenario's report of a machine calls itself while it awaits an answer. Not traced. |
| `simulator/test_no_leader.py`, seed 57 | Flows wait for a leader, since an owner has vacated its way to the standby in a ride-out, and then yields. The racks are refused, and send no probe. The lease only changed the draws. |

## The native side

Paths are under `src/tasuki`. Probes cannot go through Python: a message blocks its link until Python has read it.

| file | change | lines |
|---|---|---|
| `emulator/datapath/frames.py`, `engine/native/datapath.h` | A frame for probes and answers: the receiver's tag, the generation, the lane, the time, the part, and a stack of link numbers as the way back. | 40 |
| `engine/native/leases.c`, new, called from `take_frame` in `links.c` | Look up the tag's rule, and check the generation with the outboxes' `Sender`. Write a part to each exit's link, past its outbox. Pop the stack for an answer. Hand anything else to `lease_probes.py` without blocking the link: no rule, a hold, an exit with no route, an overdue gate. | 130 |
| `forwarding/packets.py`, `machine/traffic/rules.py`, `engine/native/loop.h` | A `Rule` says which groups a probe follows, or that it ends there, or that Python must decide. An `IngressRule` has a deadline for each lane, in memory that both threads see, as its lane numbers are. | 50 |
| `engine/native/hosts.c` | Send the due probes **with a port's batch**, so that they wake nobody on the way out. Take answers as `_take_answer` does. Call Python only for a denial, and for a lease that ends. | 70 |
| `engine/native/loop.c`, `outboxes.c` | `loop_enter` compares the lane's deadline with the batch's time. **Packets with no lease wait in a native queue** of outbox pieces, and an answer sends them on. Python takes them into its buffer only on a denial or a flip, as it takes those of a dead link. | 120 |
| `forwarding/loop.py`, `tests/emulator/datapath/twin` | The same in Python. `Leases.expire` then goes. | 150 |
| `emulator/node/core.py` | Give the machine its clock. Then delete `Doubt`, and rewrite the four known issues. | |

**Do not leave the native queue out.** Without it, a stall of 0.6 s would send 3 million packets a second through Python, which would prolong the stall.

**The cost is an estimate.** 500 busy lanes, five probes a second and ten hops make 25,000 frames a second each way. Handling them should take under 0.1 cores. The answers travel against the packets, and may each wake a switch.
At [35 to 55 µs](batch-interval.md) that is up to 1.4 cores, and less as far as a deployment's ports probe at the same instant and their answers merge. A packet pays one comparison, and no byte.
If that is too much, probe every 0.3 s. A signed datagram straight to the rack would cost a tenth, but a firewall or a partial cut would then stop flows that have a path.

Measure first, at 3 million packets a second with edits and a drain, with deadlines that are counted and not enforced: how often a lease would end, and for how many packets.
