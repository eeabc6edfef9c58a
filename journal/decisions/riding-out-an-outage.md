# Riding out an outage on the backups

> **Modelled, and not built.** No node can ride out an outage, and nothing under `src/` has changed. The model is `tests/model/rideout`.

## The problem

Before a switch is reprogrammed, each deployment that crosses it gets a new generation, and later another to return. Among 600 tenants an edit makes 6 generations, and on a fabric that is
80% full it makes 22 to 63. In two prototypes of the planner's half, over 90% of the bystanders could have stayed on the backups that they had. Neither prototype met a packet or a failure.
What was missing is the nodes' half: how flows leave a switch in order, how it knows that it is empty, and how it gets its tags back when a stale entry must never come back to life.

## The protocol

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

- **Registers on the path.** No packet meets a gate, and no stream is modelled. The owner's hand-over in step 3 below is a plan, and is not proved.
- **`refuse`, `doubt`, `dead_end`, `flush` and `confirm`.** An entry with no hop just buffers. The next generation is only a commit, which takes away packets that have no hop.
- **Order and the amount lost beside a failure**, and so `passed` and `late`. The leader's books are not modelled either, but for the sum at each rebinding.
- **Entries with several groups, copies of packets, and several generations on one session.**
- **Capacity and time**: room on the backups, room in the buffers, and the limit of one second.
- **Late reports.** The leader sees at once that a switch is empty. A real report must name its order, or one from before a withdrawal would be taken for the next.
- **Banks.** A switch takes its tags back with no leader. A real host must first get its entries and their writes.
- **The real code.** The model's barriers and rebinding are written from `barriers.py` and `rebinding.py`, and share no code with them.

## How to build it

Paths are under `src/tasuki`. The model's method for each rule is in brackets. Have the simulator draw ride-outs with each step, and port the planted faults to its mutants.

### Step 1: idle backups

An idle backup can fill at any moment, so this step needs the whole protocol on the nodes. It only limits what the leader asks for.

| file | change |
|---|---|
| `forwarding/messages.py` | `Leave(generation, entry, serial)`, `Vacated(generation, entry, senders_entry, serial)` among the `InBand`, `Suspend`, `Suspended`, and `Rebind.leaves`. `Barrier.is_planned`. |
| `forwarding/node.py` | `NodeConfig.leaving`: the order's number, and the generations that ride out. `Progress.left_for`: the number of the order for which it is empty. `Progress.away`, apart from `cut` and `severed`. |
| `forwarding/machine/generation.py` | `Recovery.SUSPENDING` and `AWAY`. `take_down` for them adds nothing to `cut`, and `awaited` leaves `AWAY` out. `Vertex` gets `asked`, `answered`, `vacated` and `serial`. **`next_hop` drops leaving hops before it looks at refusals**, since a vacated entry with no hop refuses, and a refusing first hop bars the backup. [`next_hop`] |
| `forwarding/machine/leaving.py`, new | Rules 2, 4 and 5, called where `Closing._move_on` calls the barriers. Packets that wait for a link or at a gate count as held. [`_review_leave`, `_is_vacated`, `_vacate_hops`, `_seal`] |
| `forwarding/machine/barriers.py` | `review_hops` also runs on `Leave`. `tick` ends no planned barrier, at its origin or on its way. |
| `forwarding/machine/rebinding.py` | `receive` heeds the seal. `_promise` clears `vacated`, and `_restore` takes the `leaves`. `lose` keeps `AWAY`, `asked` and `answered`, and clears `vacated`. A suspension calls no `lose_source`, and `supersede` gives up `SUSPENDING` only once it is answered. [`_rebind`, `_promise`, `_restore`, `_end_session`, `stay`] |
| `forwarding/machine/core.py` | `reset` keeps, for each generation that has left, its counts (`net_sent`, `received`, `admitted`, `balance`, `restored`) and its deployment's `_committed`. Until it is installed again or removed, its `recall`s get no `unbind`. It is installed awake, with no `bind`. [`lose_routes`, `take_tags_back`] |
| `emulator/device/{state,routes}.py`, `wire/p4runtime/externs.py` | `Change.leaving`. `DeviceConfig` carries the shares that only forward, and `_sit_out` installs them before `bring_up`. `routes_after` installs a committed generation only if this boot has left it. |
| `rollout/routing/riding_out.py`, new | The check, for all switches that are out or claimed. An entry has a path if its switch stays and each of its groups has a hop with a path. In this step, also that the switch is not in `Routing.carrying`. |
| `rollout/draining/detours.py`, `rollout/routing/{flips,configs}.py` | `deployments_crossing` and `has_lost_a_part` pass over a generation that rides out. The order is stored with the node. A switch that is not empty in time is told to stay, or its bystanders get a generation as today. |
| `rollout/hardware/departures.py`, `rollout/counts/losses.py` | `_needs` is false once `left_for` is the present order. `is_hit` does not take a switch in its outage for a failed one. Its tags stay allocated until the generation is forgotten. |

A switch that crashes in its outage has a new boot. It takes nothing back, and the leader repairs as after any crash. Its neighbours do not dial it, so they learn of that only by the commit.

### Step 2: flows that move

- `riding_out.py` drops the test of `carrying`. It adds up, on each link, the load of every flow that moves for any switch that is out, since `Routing.spare_load` covers only the worst single failure.
  Flows leave and return at their own times, so a link must have room for both ways. It also checks `min_copies`, and that the declared rate fits the buffers for the outage.
- A group with a register ahead leaves and returns behind a planned barrier too. `review_hops` skips such groups today, and `kept_backup` would keep them off their first hop for good. Both must make an exception for planned moves.
- A host's shares wait for their banks and writes, and come with the first `Change` after the outage. The segment must still be in the new pipeline. Its counters are saved before the grant, so `open_segments` must leave out a sealed generation.
- The status says `degraded`, and `rollout/background` lays fresh backups if the outage lasts.

### Step 3: a register's member

Model the streams and the gate first.

- `reset` and `forwarding/machine/custody` keep the member's cells, `Standing` and `Vote`, and do not make it over, as a restart does. The new pipeline must leave room for the cells.
- Entries of streams take no part in `leave`. `suspend` breaks their streams as a cut does, and the switch seals only if the register's other stream is whole, or the other holder runs unpaired.
- **An arbiter** leaves while the holders are paired. **A standby** first says that it is leaving, in `Pair`, so that the owner gets the vote and the arbiter gets the cells while receipts still come. It returns by catching up.
- **An owner's** sources turn to the standby behind their barriers. Packets that reach the standby make the owner yield, as they do today. With no traffic it must yield unasked. It then leaves as a standby.
- The leader lets one member of a register out at a time, and the next only once the holders are paired again.

### Step 4: drains

- `rollout/draining/switches.py` grants `EMPTY_FOR_MAINTENANCE` on `left_for`, as it grants a reprogramming. A drained switch may be powered off, so its counts are stored first, and no register's member rides out a drain.
- `rollout/routing/drain_plan.py` lays generations before the grant only for the deployments that fail the check. The rest get theirs afterwards, at a set pace.
- Those commits close the old generations without the switch, as in the model. A drain that is released earlier is a withdrawal.
