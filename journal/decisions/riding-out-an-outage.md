# Riding out an outage on the backups

Superseded after 0.7.0 by [one set of rules for what planned work may take](one-set-of-rules-for-backups.md). Every deployment now detours.

This entry is about the nodes. [Who rides out an outage](who-rides-out-an-outage.md) has the leader's half, and the gains. The protocol was modelled in `tests/model/rideout`, and then [built](#how-it-was-built).

## The problem

Before a switch is reprogrammed, each deployment that crosses it gets a new generation, and later another to return. Among 600 tenants an edit makes 6 generations, and on a fabric that is
80% full it makes 22 to 63. In two prototypes of the planner's half, over 90% of the bystanders could have stayed on the backups that they had. Neither prototype met a packet or a failure.
What was missing is the nodes' half: how flows leave a switch in order, how it knows that it is empty, and how it gets its tags back when a stale entry must never come back to life.

## The protocol, as it was modelled

Barriers, rebinding and closing stay as they are. Four messages are new, and all are about one generation.

| message | from, to | meaning |
|---|---|---|
| `leave(entry, serial)` | an entry, to its sources | Use another hop if you have one. Serial 0 takes that back. |
| `vacated(entry, serial)` | a source, behind its last packet | Nothing more follows on this edge while that `leave` stands. |
| `suspend` | a leaving switch, to each neighbour, behind its last packet | Take our edges down. Nothing has failed. I will recall you. |
| `suspended` | the answer | All that you sent has arrived. |

1. **The leader** checks that each flow has a path without all the switches that are out or leaving, and tells the switch to leave.
2. **An entry is leaving** if its switch is. So is an entry that has a leaving or suspended hop, and no other live one. It sends `leave`, with a new serial, to its sources.
   A `leave` therefore travels back along a backup to the group that has a choice. It outlasts a cut, until a `rebind` says otherwise.
3. **A group takes its first live hop that is not leaving, behind a barrier** that has no time-out. With no such hop it goes on using a leaving one that it has not vacated, until its own sources have vacated it.
   An `Ingress` has no sources, so it never gives up its last hop. A wrong check by the leader delays the outage, and stops no flow.
4. **A source answers `vacated`** once it does not use the hop, and no barrier awaits a reply from there. An entry is vacated when each source has answered its present serial, has closed or is suspended,
   and it has no packet and no barrier. A source that is only cut off has not answered.
5. **The switch seals** once all its entries are vacated. Until then it rebinds as any node does. It sends `suspend` on each link that is up or promised. From then on it ignores `recall`, and answers `rebind` with `suspend`.
   A neighbour that is suspended reports no cut, and neither dials nor probes.
6. **It is empty** when each `suspend` is answered, or its session has ended. It reports that, and is reprogrammed. No packet can arrive: each source has promised to send none, and the switch makes no new promise.
7. **It takes its tags back** by installing the same share with every link suspended, and recalls its neighbours. It has kept two things: `net_sent`, and the newest commit that it has heard of.
   A neighbour that has superseded or removed the generation answers `unbind`, as it does today. That is the whole guard against reused tags.
8. **Flows return.** A returned entry is leaving by rule 2 until one of its hops is rebound, and its `rebind` lists the `leave`s that stand. A source that had vacated such an entry says so again at once.
   When the `leave` is taken back, the group returns behind a barrier.

To withdraw an order, the leader tells the switch to stay. The switch takes its `leave`s back, and recalls each neighbour that is not up.

A commit needs no rule of its own. A superseded generation gives up suspended edges as it does down ones, and so closes without the switch.
Only the order, the grant and a withdrawal need a leader. If it dies between them, flows stay on their backups.

## What the model checks

| in every state | when |
|---|---|
| No packet comes to a sealed or empty switch, to a closed entry, or on a link with no promise. A closed entry's tag may be another generation's, so this stands for mixing. | always |
| At each rebinding, the two ends' `net_sent` add up to what the link has really lost. | always |
| No packet is lost, reordered or left with no hop, and no node reports a cut. | with no failure |

| once the nodes have come to rest, whatever the leader has yet to do | when |
|---|---|
| After a commit, every entry is closed. | always |
| No packet waits. If switches are leaving, one is empty. With none out and no commit, all links are up, and every flow is on its first hop. | unless a node has crashed and there is no repair yet |

The second table is the case with no leader, and the check for deadlock. One test shows, for one case, that no steps go round in a circle.
A failure is a cut, a crash, a pause that ends all of a node's sessions, or a barrier that ends early. It may hit any node or link at any step. Any step may be put off for any time.

## The cases

Routes are written as each entry with its hops. `i` is the ingress, and `o` the port. No case had a violation. `python -m tests.model.rideout "i>a,b a>o b>o" a --failures 1` runs one.

| case | routes | out | packets | beside it | states |
|---|---|---|---|---|---|
| **In the tests** | | | | | |
| an idle backup | `i>a,b a>o b>s s>o` | s | 2 | | 550 |
| a relay with a bypass | `i>a,b a>o b>o` | a | 3 | | 2,088 |
| | | a | 1 | an order withdrawn, and given again | 3,185 |
| | | a | 1 | a commit | 6,706 |
| | | a | 1 | a cut | 20,651 |
| | | a | 1 | a crash or an early end of a barrier | 19,459 |
| a hop and its backup | the same | a, b | 2 | the leader checks nothing | 9,524 |
| a host with another copy | `i>x1 x1>h,c h>x2 c>x2 x2>o` | h | 3 | | 1,567 |
| two flows | `i>r j>r r>a,b a>o b>o` | a | 1 each | | 2,117 |
| two adjacent switches | `i>a,b a>s s>o b>o` | a, s | 1 | | 11,433 |
| a backup, before its flows have returned | `i>a,b a>o b>s s>o` | a, s | 2 | | 11,169 |
| **Run once** | | | | | |
| a relay with a bypass | `i>a,b a>o b>o` | a | 2 | any one failure, pauses included | 1,053,189 |
| | | a | 1 | two cuts | 508,970 |
| | | a | 1 | a commit, and any one failure but a pause | 1,317,717 |
| | | a | 1 | a withdrawal and a cut | 214,540 |
| | | a twice | 1 | a cut | 173,963 |
| | | a twice | 1 | a withdrawal and a commit | 550,046 |
| an idle backup | the same | b | 1 | any one failure | 188,323 |
| a hop and its backup, in turn | the same | a, b | 2 | a commit | 491,490 |
| | | a, b | 1 | a cut or a crash | 290,216 |
| two adjacent switches | `i>a,b a>s s>o b>o` | a, s | 1 | a commit | 958,048 |
| | | a, s | 1 | a cut or a crash | 1,699,686 |
| | | s | 1 | any one failure | 463,457 |
| the same, each with a bypass | `i>a,b a>s,c s>o c>o b>o` | a, s | 2 | | 324,684 |
| a backup, before its flows have returned | `i>a,b a>o b>s s>o` | a, s | 1 | a commit | 1,725,774 |
| | | a, s | 1 | a cut or a crash | 693,954 |
| a switch that is crossed twice | `i>x1,y1 x1>h y1>h h>x2,y2 x2>o y2>o` | x | 2 | | 28,356 |
| a host with another copy | `i>x1 x1>h,c h>x2 c>x2 x2>o` | h | 1 | a cut or a crash | 42,034 |

The search visits about 15,000 states a second. Two searches were stopped before they ended, and prove nothing: a pause beside a commit, and a pause beside a host's outage.
10,000 random walks had no violation either. They took five graphs, with four packets a flow, three or four outages, two withdrawals, a commit and up to three failures.
Such walks had missed the cut that ends a `leave`, so they count for less than the searches.

## What the model refuted

Each is a member of `Planted`, and a test finds it. `a` is the first hop, `b` the backup, and `s` a switch further along the backup.
The three in bold were in the first design, and the search found them. The others were suspected beforehand, and planted.

| variant | counter-example |
|---|---|
| No barrier | Packet 1 is on its way to `a`. `i` hears `leave`, and packet 2 reaches the port by `b`. |
| The barrier keeps today's time-out of 1 s | The same, on a link that is merely slow. |
| An early grant: the switch does not await `vacated` | `i` has yet to hear `leave`, and sends a packet to a sealed switch. |
| No `suspend`: the sessions just end | The neighbours report a cut, for which the leader would lay a generation. |
| Rebinding without the check: a suspended neighbour is always taken back | `o` hears a commit while `a` is out, loses `b`, and closes. `a` returns, `o` rebinds, and a packet comes to a closed entry. |
| **The switch returns with only its share**, as `NodeMachine.reset` would leave it | `a` is cut off from `i`, hears a commit, closes towards `o`, and is reprogrammed. It returns open, and rebinds to both, who have yet to hear of the commit. `o` closes on the old `close` while its promise is out, and then gets a packet. |
| `leave` is not passed on, since the leader knows which backups are idle | `a` is back, so the leader takes `s` for idle. The flow has yet to return from `b`, which now has no hop. |
| `vacated` has no serial | Leave, stay, leave. The first answer is taken for the second, while `i` is sending again. |
| The switch takes packets as soon as a source has rebound | `i` rebinds before `o`, and a packet waits on `a`. If `a`'s hop is out too, it waits for a whole outage. |
| **A hop that has returned, and is still leaving, may be a last resort** | `a` is back but lacks its hop, and `s` begins to leave. Both of `i`'s hops are now leaving, and it picks `a`, which has no way on. |
| `net_sent` starts again at 0 | Each packet that ever crossed the link counts as lost. |
| A leaving switch rebinds with nobody | `i`–`a` is cut, and heals. `a` awaits `vacated` for ever. |
| **A cut ends a `leave`**, as it ends a `refuse` today | `s` is `a`'s only hop, and has sealed. `a`–`s` is cut before `a` hears `suspend`. `a` takes its own `leave` back, and the flow returns to `a`, where it waits for a leader. |
| A source that is cut off counts as having vacated | `b`–`s` is cut while the flow is on `b`. `s` seals. The cut heals, and the packets on `b` wait for a leader, with `i`'s barrier behind them. |
| A suspended source still counts as having vacated after a new promise | `a` returns, promises `i`, and is told to leave again. It seals at once, and `i` sends. |
| A sealed switch ignores a late `rebind` | `o` has promised, and a superseded generation does not give up a promised neighbour. It cannot close until the switch is reprogrammed. |
| The switch answers `unbind` before it has its share again | `a` is back first, and recalls `s`. Their edge is closed for good, and the flow never returns. |
| The leader does not check paths | Two flows share `a` and `b`. One vacates `a`, the other `b`, and neither switch empties. No flow stops. |

**A wrong guess.** The first mend for the switch that returns open was to remember which entries had closed. The search refuted that too: the switch rebinds, since it has forgotten the commit,
and a packet comes to its closed entry. Keeping the commit is enough, and the closed entries need not be kept.

### Registers

Only the safety of a member's outage is modelled, by `members.py` on the model of terms. A member that runs no packets, and keeps its cells, standing and vote, has only been paused and cut off. That model already allows this at every step.

| a member that rejoins its generation without | result |
|---|---|
| its cells, as the standby | A fork. It gave a receipt for a write, and begins its own round without the write. |
| its cells, as an owner that has yielded | A fork. It begins the generation again, on empty cells. |
| its vote, as the arbiter | A fork. Both holders win one round. |
| its standing, as a holder; its cells, as the arbiter | 500 random walks of each found nothing. That proves nothing, so keep them. |

## What the model leaves out

- **Registers on the path.** No packet meets a gate, and no stream is modelled. `tests/model/switchover.py` now has those.
- **`refuse`, `doubt`, `dead_end`, `flush` and `confirm`.** An entry with no hop just buffers. The next generation is only a commit, which takes away packets that have no hop.
- **Order and the amount lost beside a failure**, and so `passed` and `late`. The leader's books are not modelled either, but for the sum at each rebinding.
- **Entries with several groups, copies of packets, and several generations on one session.**
- **Capacity and time**: room on the backups, room in the buffers, and the limit of one second.
- **Late reports.** The leader sees at once that a switch is empty. A real report must name its order, or one from before a withdrawal would be taken for the next.
- **Banks.** A switch takes its tags back with no leader. A real host must first get its entries and their writes.
- **The real code.** The model's barriers and rebinding are written from `barriers.py` and `rebinding.py`, and share no code with them.

## How it was built

`forwarding/machine/leaving.py` has rules 2 to 4, `outages.py` rules 5 to 8, and `registers/switchover.py` the holders' part. forwarding.md has the rules as they now are.

| the model, or the plan | what was built, and why |
|---|---|
| The switch takes its tags back by itself, from shares that come with its pipeline. | The order is a line in the switch's config, and the switch returns when that has gone. So a return and a withdrawal are one piece of code, and a host can be kept out until it has its banks and writes. It costs a leader at the end of the outage. |
| The switch installs a new share, and keeps only counts and the commit. | It keeps the generation's object, and drops its runners and rules. The planted fault "forgets the commit" cannot be written. |
| `vacated` is for one edge. | It is for all of a node's edges to one entry. `close` does not name its sender's entry, so an edge that had been vacated and then closed would have been counted twice. |
| An entry has one group. | An entry leaves if any group lacks a way, since it cannot tell a packet's port before it has run it. |
| A group leaves as soon as it has another hop. | It stays while that hop refuses. A failure on an idle backup would otherwise stop a flow that had a path. |
| A barrier waits until its entry is empty. | A busy gate is never empty, and a fast path hides it. So the barrier joins the gate's last lot. |
| A barrier with no time-out ends when its session does. | Idle links are not probed, so a paused hop would have held it for ever. Its links are probed. |

### A register's owner: three designs

A follower, an arbiter and a relay were easy: a seal is a cut at a moment when the register can afford one. The owner must first yield, and today's yield is only good enough for failures.
After it the owner passes packets on, and they can reach the port by the standby's way before those that wait at the owner's gate. Nor does a standby ever yield back, so the flows would have stayed on the longer way.

| design | outcome |
|---|---|
| The owner yields only once it is vacated. | Dropped on paper, and now a planted fault. If the order is withdrawn, packets that the standby holds keep their source's barrier from ever ending. A time-out would reorder on a slow machine. |
| The owner quiesces behind barriers, yields, and passes packets on. To give the place back, the standby's entries leave in turn, with a time-out. | Built, with five states. Of 360 schedules with no failure, 43 broke a promise, in four ways. The worst: the owner's way to the standby crosses the switch that is out, so it yields and can pass nothing on. |
| **The holders take turns.** Neither passes a packet on. Whoever has packets asks, and the other yields once its own hold is empty. | Chosen. None of the same 360 broke a promise, after one ordered switch that the leader refuses was taken out of them. It has no timer, and needs no way from the owner to the standby. |

The insight came from mending the second design: a flow is at one holder at a time, by its source's barrier, so only passing packets on can reorder it. Quiescing is left as the way out of endless turns beside a failure.

The models for this were written after the real machines had been tried, and not before. `terms.py` now lets either holder yield. That showed what the code had had by luck: a holder must raise the stamp as it takes over, or one yield serves twice and the register forks.
`switchover.py` has two flows, the holds, the gates and the stream. It visits 81,109 states for two packets with no violation, and refutes seven variants.

### What the real machines showed

`tests/forwarding/outages.py` joins real `NodeMachine`s in memory, and plays a leader that orders, withdraws, reprograms and commits at random. Links are slow at random, and half of the cuts are aimed at a message of this protocol.
Over 100,000 outages were drawn on ten graphs. They found three faults that the model could not have had:

| fault | mend |
|---|---|
| A vacated entry noted a hop as in use whenever its rule was rewritten, and then never vacated that hop. | It forgets its hops for as long as it is vacated. |
| A returned entry had no hop for a moment, and refused. A superseded entry never takes a refusal back, so after a commit packets waited for a leader. | An entry that has been vacated refuses nothing until it has taken its `leave` back. |
| A holder that was out heard a commit, ended, returned, and said that it was stuck. The other had yet to get the vote, so it dropped the packets at its gate. | A holder that ends while it stands aside stays silent. |

The model's planted faults are mutants in `tests/forwarding/test_outages.py`, but for these. The real barrier has a test of its own for the time-out, and the leader checks paths.
"A returned hop as a last resort" survived 480 schedules: a real group prefers the hop that it is using, which the model's forgets. A member that forgets its cells is noticed only beside a second failure, so that is left to `members.py`.

At first the holders always said whether both their streams were whole. That added a few messages to every failure, which changed the simulator's draws: register seed 419 then met the known
[lateness of packets with several passes](../bugs/registers/packets-with-several-passes-are-late.md), after a single kill and with no outage. That bug is not mended. The holders now say it only once a switch has asked, by `watch`.

### On a real cluster

Two runs of `benchmarks.packets.line_rate` on `small` (72 switches, 20,000 packets a second, 160 edits and two drains) had three cores of a machine that was otherwise full. Of 4,006,528 checked packets none was wrong or lost, and no register slipped.
That checker does not look at order at a port. `tests/emulator/node/test_outages.py` does, on real sockets. Each of the 160 orders ended with an empty switch. The times are from a line of logging that was added for the runs.

| the switch had | orders | from the order until it was empty: median; longest |
|---|---|---|
| only relays that had carried nothing | 83 | 40 ms; 757 ms |
| only relays, with traffic | 23 | 148 ms; 815 ms |
| a stateless copy, and no stream | 13 | about 150 ms; 632 ms |
| a stream's relay or an arbiter, and perhaps a copy | 40 | about 160 ms; 1,213 ms |
| an owner | 1 | 123 ms. It had its place back 105 ms after its return. |

### What is left

- If flows reach the standby while no entry of the owner is leaving, the owner yields as after a failure, and may reorder them at the port. The leader must not order such an outage.
- A holder's outage sends the cells whole twice: to the arbiter, and back. Packets wait at the gate during the first.
- If a failure makes the holders change places during another switch's outage, their flows may wait for that switch.
- A standby that seals and returns before its owner has heard of that may report itself mended too soon. If the owner then leaves and a commit comes at once, packets wait at the standby for the leader to resume them. One of some 2,500 schedules with a commit showed that.

## Details that forwarding.md leaves out

These hold as of 0.7.0.

### Planned outages

1. The switch asks its sources to leave it. The request travels back to a node that has another hop, which takes that behind a barrier.
2. Each source answers behind its last packet. When all have answered, the switch suspends its links, and is empty.
3. After the outage it gets its routes again, and rebinds. The flows return behind barriers.

A register's owner first yields to its standby. Only one of a register's switches is away at a time, so to the register the outage is one cut link (`outages.py`, `leaving.py`, `switchover.py`).
