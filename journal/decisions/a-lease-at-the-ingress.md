# A lease at the ingress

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
| A new generation starts with no lease. | [An earlier form](#a-flip-waits-for-a-round-trip) gave it one, which was not safe, and seldom of use. |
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

An idle lane's first packet took 0.41 s and not 0.22 s: one round trip to the last segment. A busy lane's took 0.21 s either way.
On real nodes in one process, with probes through Python and one hop to the segment, the first packet took 2.1 ms and not 0.5 ms (medians of seven).

**As flow control, no.** Probes behind packets do move a backlog to the rack, where a flip need not wait for it, and that edit took 7 s and not 38.
But delay cannot tell a full path from a starved one, and a window of time then throttles the starved one to nothing. The 7 s were also luck: each grant empties the rack's whole backlog into the queue again.
If that gain is wanted, let the switch with the long queue say so, and pace the release in bytes. Keep that apart from the lease.

## What it replaces

Each message was suppressed at its sender.

| taken out | without a lease | with it | verdict |
|---|---|---|---|
| `Doubt` | A pod that is cut off for a moment loses 1.5 s. | That test passes. | **Deleted**, with `doubts.py`, `is_doubted` and `_undoubted` in `emulator/node/links.py`. Silent backups are then found in turn, 0.9 s each, while packets wait at the rack. |
| The message `DeadEnd` | The tests that it was written for pass too. | They pass. One test of counts sees its waiting packets later. | Unproved. Invitations seem to have replaced it in those tests. It speaks of ways behind the last segment, which no probe sees. |
| `learn_of_missed_routes`, with the three messages | | A rack that has missed two commits loses 3.7 s. | Keep it. The stale routes are whole, so they grant leases. |
| All of `Refuse` | | With no leader, a leaf with no uplinks keeps flows that its twin could carry, and loses them. | Keep it. A soft refusal steers, and a lease can only stop. |
| Firm refusals alone | | The cut between two machines loses over 1 s in 7 of 16 timings. With two grants needed after a denial, in 2 of 12. | Keep them. |

**The counter-example for firm refusals.** An owner's receipts are overdue, and leases are denied. 1.3 s after the cut it can run again, for 0.1 s, and is then stuck once more. One probe passes in that gap.
The grant lets the rack's whole backlog go, and it is lost at a switch that the leader does not hear. With refusals as well, that backlog was not lost in any timing. Planned barriers also give up by refusals.

With all three messages out, 100 seeds of those five worlds passed. So did 100 with only `Doubt` and `DeadEnd` out. Only the written scenarios found these cases.

## What went wrong

- A leaf granted a lease in the very turn in which it lost its last uplink, since it judged by its last refusal. An entry is now judged afresh for each probe. `Refuse` had hidden that.
- An answer could only lengthen a lease. One stall of 5 s brings 25 late answers, so the lease then ran for 4 s more on a way that was known to be fast, and a cut cost 2 s of packets. An independent test found that. The newest answer now sets the end.
- When a rack fenced its first hop, the packets of that link's outbox had no lease, and were buffered in Python. The lane's rule still led to the backup, so the datapath took the next grant and sent later packets first.
  The simulator could not show it, since there the machine takes every grant. `benchmarks.promises` did, as 240 packets that were overtaken. A group that begins to buffer now gets a new rule.
- A rack that an upgrade restarts waited up to 1 s for its leases, and then lost what it still held (`--ports`, seed 7940014). It now does without them.
- The expected failure for overtaken packets began to pass, only because its lane was idle. With a lease taken first, it fails as before. Tests that need a loss must call `take_a_lease`.

## What is open

- A probe divides at each set of steered shards, so three sets of four make 64 parts. Join the parts at the switches if that occurs.
- **A returning machine still loses what it runs in its first 0.1 s.** To hand those packets on, the leader would have to resume from routes that it has closed and counted as lost, and only where the version is the same and has no register. That was not built.
- Fewer packets now enter a failure, so the simulator's random worlds reach the code for stuck packets less often.
- A lane that has lost its lease goes on with its next probe, up to 0.2 s after its way is whole again. A rack could probe at once when its own hop changes.
- One silent shard stops its whole lane until it is fenced. At first the lane stopped for as long as any shard had no hop, which with no leader cost packets that had a path.

## On real nodes

Probes cannot go through Python, where a message blocks its link and costs a turn. `native/leases.c` serves them, and is a cache of the machine's decisions, as the fast path of registers is.

| part | how |
|---|---|
| a switch | A probe follows its entry's rule, if every exit of that is a link with a session. So it needs no table of its own, and cannot disagree with the packets. All else goes to Python, which alone denies. |
| a rack | It sends a port's probes with a batch of its packets, in the same `sendmsg`. It takes whole grants, and leaves divided ones to Python. |
| packets with no lease | They wait in the packet loop (`lane_holds.py`), which reads the deadlines from shared memory. Python takes them only at a denial, a flip, a sweep or a VNI's transfer. |
| a stock switch's agent | It gives every probe to the machine, behind a marker on the cable. So the protocol is the same. |

`benchmarks.packets.line_rate` on `kestrel`, seed 7911, at 3 million packets a second for 45 s, with 15 edits and a drain of 80 switches, on 32 cores with etcd. Three runs each, in turn.

| | without | with |
|---|---|---|
| lost | 951,806, 0, 0 | 0, 0, 0 |
| cores | 22.7, 20.2, 23.3 | 21.4, 21.6, 21.6 |
| a packet's delay, p99 | 7,054, 220, 623 ms | 262, 220, 262 ms |
| an edit, p50 | 1.59, 1.53, 1.77 s | 1.63, 1.62, 1.61 s |
| the drain | 5.9, 7.4, 8.8 s | 6.9, 7.2, 8.9 s |

Only the second run without is a fair baseline: the first fell behind as it started, and the third had 92 s of its cores stolen. Against that one, **the lease costs 1.3 cores**, of which 0.7 are the switches'. The loss in the first run is no gain of the lease's.
The plan was to count ended leases before enforcing them. The enforced run answers the same question, so that step was left out.

The first packet of an idle lane took 0.54 ms with leases and 0.53 ms without: medians of nine, on real nodes in one process, with two hops to the segment.

Of about 700 fresh seeds, mostly of `--paths`, `--lasting`, `--stops` and `--rides`, six failed. Two of `--ports` passed once a rack that restarts did without leases. The other four are known issues, in which no packet waited for a lease in vain.

| seed | commit | what happens |
|---|---|---|
| `--paths` 7930019 and 7920043 | 2ddd742c | Only the leader reaches a register's standby, while its arbiter is dead or cut off. |
| `--order` 7940039 | about 4bac6c0e | Two packets come out of a link that has healed. |
| `--ports` 7940040 | 4dacd082 | 27 packets wait on two switches for a rack that restarts. After the repair's flip they move to a third in the old routes, and only the next flip resumes them. Not traced further. |

### A flip waits for a round trip

The simulator's first form gave a new generation a lease, dated from its installation, and probed it while it was dormant. That was dropped.

- A generation is installed while its switches are still being reprogrammed, and is committed within milliseconds of their return. No dormant probe can pass before then, so the common edit would have waited anyway.
- Dormant entries have no rules, so their probes would have gone through Python at every hop.
- A rack that got its config late dated the lease too late. The invariant now has no exception.

The cost is in the table above: 40 ms of the p99 at most. Fewer packets are held behind the rack, since the old routes close meanwhile: 0.47 to 0.54 million against 0.60.

## The tests that it broke

None of these was a fault of the lease. Probes change the simulator's draws, and an idle lane's packet no longer enters a failure.

| test | cause | change |
|---|---|---|
| Those that need a packet inside a failure | It now waits at the rack. | They take a lease first. |
| `test_shown_counts.py`, a new leader | Its limit of 25 s took in an election of random length. | It compares with the true age, within 3 s and not 6. |
| `test_restore_sources.py`, a retirement | A supervisor's report awaited a leader that the test had stalled, and reported again meanwhile. | Supervisors are quiet during the stall. |
| `test_fabric_changes.py`, a blocked change | The simulated operator undoes such a change with a chance of 2% in each tick. | It does not, in that test. |
| `test_stored_stops.py` | A packet was sent in the tick in which the stop ended, and counted after the test's first reading. | It reads a second later. |
| `test_stops.py`, a restore with no leader | The known issue shows only if the packet is slower than the restore. | It tries eight timings. |
| `simulator/test_histories.py`, seed 474 | Copies filled a link, whose queue after a cut took 1.9 s. The check gave each packet 1.5 s. | If a packet is missing, it waits for as long as its own deployment's longest queue then takes, and no longer. |
| `simulator/test_register_mutants.py`, marks left behind | One seed in 300 had caught it, and now none did. | A written scenario catches it. |
| `test_healing.py`, every copy is silent | Nothing is lost any more. | It asserts that, and expects the wait to fail. |

## Details that forwarding.md leaves out

These hold as of 0.7.0.

### Leases

- A port with traffic sends a probe along each lane every 0.2 s, and the last segment answers. The lease lasts 0.8 s from when the probe left, or two round trips on a slow way.
  An idle fabric sends no probes, so the first packet after a flip, or after 2 s of rest, waits for one round trip (`leases.py`).
  Only a rack that is about to restart sends without a lease, since its packets would end with it.
