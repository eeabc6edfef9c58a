# Acknowledging only what can finish

## The problem

The gate proved that a placement fits once it is there. But each switch that lacks a segment must first be drained, and on full
links its traffic may have no detour. The edit was acknowledged, and then waited for ever. In a second kind, traffic could not flip
onto the early copies alone, and the late copies waited for the flip.

## Options

| | |
|---|---|
| Reserve room for every detour, always | No rollout is ever blocked. It would refuse most of what fits on a tight fabric: backups are a warning there, not a rule. |
| Claim the switches in the same save as the acknowledgement | Covers only the first wave, and puts all routing before the answer. |
| Run the real planner on ideal nodes until it rests | The most faithful, but it proves only one order of events, and routes every deployment that crosses a switch. |
| **Rehearse from a fabric at rest, one switch at a time** | The planner tries again whenever the facts change, so it is enough that the rollout can finish *from rest*. |

The last was built. If a switch cannot be drained, the edit is placed again without it, and refused with that link's figures if
nothing is left. Failures count as healed: a dead switch may delay an edit, and must not refuse it.

## What the simulator then found

It now draws full links, full switches, mixed models, WANs, single copies and allowed drops, and leaves half of the drains in force.
With the first rehearsal, 10 of 240 such seeds did not come to rest. Hardly any was about the edit's own switches.

| what happened | the rule now |
|---|---|
| A drain was granted that an acknowledged edit could not do without. | A drain is rehearsed against every unfinished rollout, and waits for it. |
| A switch was draining for an edit when a request for maintenance came, and was handed over. | It returns to service, and is claimed anew. |
| The only copy of an edit was on a switch that a drain had asked for, and fitted nowhere else. | The switch is recalled and loaded first. |
| A later edit, or a drain, took what a paused edit needed. | Paused edits are rehearsed too, and move out of a drain's way if they can. |
| A switch restarted, or came back from maintenance, empty. Routes returned to it at once, and it could never be drained again. | It is loaded before it returns to service. |
| A drain's detours were voided by a change of leader, and were never laid again because they would drop packets, which was allowed. | Its switches return to service, and the drain starts over. |
| A drain was harmless only because a failure had already cut the flows off. | It is also judged on the healed fabric. |
| Traffic flipped before a second copy was loaded, and then made that switch impossible to drain. | The flip waits for copies that can still be had. |
| Two rollouts counted on the same detour. Late copies could be loaded in one order only. | The rehearsal assumes no order, and a release's own way round a drained switch is reserved. |
| That way round was reserved after the rehearsal, and took the room that the edit's own drains needed (seed 3946). | It is reserved first, so the state that is rehearsed is the one that is saved. |
| A drain with leave to drop routed round a register's owner that was only out of reach, and lost its cells. | It is blocked until that node answers. |
| A failure drove two deployments onto each other's links, and neither would return first. | Routes that overload a link may always return to their own room. |

## Its cost

It runs in the leader, on the state that is then saved. `kestrel-hot` is the hard case, since almost every deployment there has a warning
about its backups. These are processor seconds of rehearsal on a loaded machine, with nodes that obey at once.

| | 60 first versions | 45 edits at once | one edit, median |
|---|---|---|---|
| Route whoever crosses the switch, unless no link is near full with *everyone's* backups | 46.6 | 17.8 | 17 ms |
| Count only the backups of those whose traffic crosses that switch | 9.8 | 1.5 | 2 ms |
| Also remember each detour for as long as its links have room | 1.5 | not run | not run |

Each edit rehearses all unfinished rollouts again, which made the first quadratic.

## Refusing is no way out

`python -m tests.simulator.needless 400` plays tenants and drains on fabrics of five to seven switches, and holds each no
against an integer programme. That may route every deployment afresh to free a switch, so its counts are upper bounds.

| | granted | rightly not | needlessly not |
|---|---|---|---|
| first versions | 784 | 391 | 25 |
| edits | 563 | 136 | 12 |
| drains | 548 | 240 | 12 |

Of those 240 drains, 112 would fit if every deployment were placed anew, with no regard for how to get there.

**A wrong guess.** Detours are laid greedily, so that seemed the likely cause. A linear programme for them ("place: try a linear
programme for detours that would overload a link") found a detour in none of 35 cases, and was taken out. Of six needless blocks, three
needed a deployment that does not cross the switch to move aside, and two a register to change its owner. Neither is done.

The linear programme came back for another reason. The greedy search found a detour in a rehearsal, and missed it under slightly
other loads when the time came. So it is `place/detours.py` that makes the planner as good as its rehearsal.

## What is still open

The rehearsal is evidence, and no proof. The detours for a reprogramming are chosen one deployment at a time and are not reserved, so on links that are
full to a few percent the planner can still choose worse than the rehearsal did. The edit is then placed again, and if that fails it is
reported as stuck, with the link at fault. Reserving each rehearsed detour would close the gap, and would hold room that others could use.

*The two gaps below have since been narrowed: see [a busy leader on tight links](busy-and-tight.md).*

Only an edit reserves its way round drained switches. A release that is placed again (`intent.rearrange`) is rehearsed, and reserves
none. No seed is known to fail for that.

**A flip during a failure can cost a spare copy for good.** Of the last 5,200 seeds, two did not come to rest. One was 3946, above.
The other, 4341, still fails: its version is live, and one segment stays on a single copy.

1. The first release of `a` needs s01. Then s07 dies, so `b` cannot do without s01, which is blocked.
2. A drain asks for two other switches of `a`. It fits nowhere else, and is noted as stuck.
3. `routes._awaits_a_copy` takes blocked and stuck to mean that the copy cannot be had, and traffic flips without it.
4. s07 is back 0.4 s later. But now the traffic of `a` itself crosses s01, and has no detour: 4.2 Mbit/s on a link of 3.

Both reasons were passing, and the flip made the obstacle last. With the flip held back by hand until s07 was in service, the seed passes.
The rollout's status names the switch and the link, and no packet is lost by it.

| a way out | why it was not taken |
|---|---|
| Hold the flip while any failure is younger than `rebuild_after_s` | It covers a failure of 4 s, as here, and not the same one lasting 10 s. |
| Hold it if the rehearsal can load the copy before the flip and not after | That mends the class. But a switch that never returns then keeps an edit from going live, for the sake of a spare. |
| Refuse a placement unless each copy can also be loaded after the flip | That mends the class too, and refuses edits that finish whenever nothing fails. |

The second looks best, in place of the test for blocked and stuck, once an operator can say that a switch is gone for good.

## Traffic that cannot leave a drained link

Seed 52 of `--refits` never came to rest. It looked like a request that hung in the rewritten admission. But each request ended after 30 s, and the operator asked again: the rewrite had only shifted the seed.

1. A link was retired. The release that served had no way round it that fitted, so the planner kept its routes until a flip.
2. The rehearsal took it to rest on the overloaded way round, which did not cross the switch at the link's end. So a move to that switch passed.
3. The planner could never drain that switch. The undo was refused too, since on paper only the undo spoilt the move.

A serving release now rests on the routes that the planner keeps. The trial refuses that change, and names the switch and the link.
To excuse every stuck rollout in an undo was not built: the change would still have been accepted, and could never have ended.

## Switches that broken links have isolated

In seed 12 of `--lasting`, two switches lost all their links for good. They still answered the leader, so a move's rehearsal took them for detours, although the move itself was there to leave one of them.
The move went to and fro between two switches that could not be drained, until it was given up. Each try restarted the wait for its spare copy, and a new version waited behind them for more than 15 s.
A move is now rehearsed without isolated switches, as it was without dead ones. That move is refused at once, and the version goes live on the copies that it has.
