# A busy leader on tight links

## The problem

On a planted Clos with links half full, three requests a second overran the leader. One version was not live after 306 s, and a
request had no answer in 150 s. The simulator passed all the same, since its leader takes no time and its tenants stop after 8 s.

**How we came to know.** `benchmarks.control.churn` runs the real leader on simulated nodes, and charges each decision and job the
processor time that it took. It showed the overrun at the first try, and a run takes a minute on one core. Figures below are single
runs on a loaded machine, of 20 s at three edits a second, with drains. Runs differ by a factor of two.

## Where the time went

| | submit to live on the planted Clos: median, worst | on the drawn `clos` |
|---|---|---|
| at first | 8.6 s, 21 s | 4.8 s, 20 s |
| the rehearsal routes only what must move, and remembers it | 0.9 s, 2.0 s | 2.3 s, 11.5 s |
| and a drain has the right of way | not run | 1.3 s, 6.6 s |

**The rehearsal** took most of the leader's time. It routed deployments whose backups alone crossed a switch, built backups that it never
read, and forgot a detour once any link of it was 85% full, which on these fabrics is always.

**Halving a wave** routed everyone, with backups, about twice for each switch in it. A rough routing of only the traffic that crosses each
switch now finds a wave that can go together (`sift`). With failures as well, the worst edit went from 46 s to 15 s, in one run each.

**A wrong guess.** Path search was at the top of the profile, and bypasses seemed to wander in search of spare room. Bounding that, and
a cheaper inner loop, cut the calls by a third, and the time by nothing that could be measured. The fault was how often it was called.

## Starvation

The rehearsal proves that a rollout can finish *from rest*. Steady edits never let the fabric rest. A switch that could be drained only then
was called blocked, its edit was placed again, and an edit that waited twice for room was refused because new rollouts had begun meanwhile.

| | |
|---|---|
| Reserve every rehearsed detour | Nothing starves, but each edit holds room three times over, and more are refused. Not built. |
| One rollout at a time on tight links | Simple, and as slow as the sum of all waves even where they do not meet. Not built. |
| **Whoever fails while the fabric is not at rest gets the right of way** | Costs nothing until something fails. |

An edit must first show that it fits the fabric as it will be at rest, so one that can never fit holds nobody up, and is refused sooner.

The first version made every later edit wait until that rest had come ("rollout: an edit that fits at rest goes ahead of later ones"). On a
real cluster under faults it seldom came, and all tenants stood still for ten seconds at a time. Now the edit waits only for the room of the placement
that it has found, and the others for 2 s at most.

## Lending

Most needless refusals on very small fabrics had one cause. A release reserves its links when it is acknowledged, and the detours that load it were refused
that room, although it carries nothing before its flip. They now borrow it, and the flip waits until they have given it back.

| `python -m tests.simulator.needless 400` | before | after |
|---|---|---|
| first versions refused needlessly | 25 of 416 | 12 of 399 |
| edits | 12 of 148 | 12 of 163 |
| drains blocked | 12 of 252 | 13 of 266 |

The judge is generous, so these are upper bounds. Of those that were looked at, some need a deployment that does not cross the switch to move aside.
Some lack 0.1 Mbit/s for register writes, which the judge does not charge. Three need two segments packed into one switch together, and not one after the other.

Lending went wrong twice. A detour that ends only with a maintenance kept what it had borrowed, so nothing is lent while switches are drained.
And borrowers that returned one at a time each seemed to be in the others' way, so they return with the room still lent.

## What the seeds found

Three runs of 16,000, 20,000 and 20,000 fresh seeds had ten, nine and six failures. Most had a drain that stayed in force.

| what happened | the rule now |
|---|---|
| A flip during a failure made a spare's switch impossible to drain (4341). | The flip waits 30 s for a spare whose switch is blocked. A longer failure can still cost the spare. |
| A repair, a move or a later drain took the room of a way round drained switches. | That way is stored with the release, paths and all, and reserved until the drain ends. |
| A paused release lost its copy when the switch restarted, and it could not be drained again. | A switch that is loaded anyway gets such copies too. |
| A drain spoiled a rollout, and was excused because the rollout was obstructed already, for the moment. | It must have failed with the others' rollouts finished, too. |
| A drain did no harm only because a failure overloaded the same links. | Overloaded routes are judged on the healed fabric, as stranded ones were. |
| One deployment's backups had room, until another's detour took it. | Backups prove a detour only if all who must move have them. |
| Flows that a drain had leave to cut off returned over full links. | With no failure, they wait for room. |
| The linear programme cycled for ever, in about one seed of 10,000. | Its iterations are bounded. |
| For want of room, a port's traffic went to a copy that was cut off from its destination. | A path must reach as many ports as it would on empty links. |
| A move was rehearsed beside another's candidate, which was then turned back, and spoiled the release that it had hidden. | It is rehearsed again. The first such rule let two moves turn each other back for ever, so the second try waits for its turn. |

## The edit that took 112 s

A soak had one. It came back in four runs of four, at 69 to 90 s, each time in the phase that kills all orchestrators for 8 or 25 s, with one to four seconds between. The request
had not been answered for most of that time. A leader needs about as long as those gaps to take over and to split a program, and each starts afresh. The first run's phases were 113 s long.

## The way back was not kept

Seed 6 of `python -m tests.simulator --copies` left an acknowledged edit waiting for good. Its rehearsal had found a detour, and the planner did not.
A neighbour held 2.2 Mbit/s on links that it had not reserved, with nothing failed.

The first guess was that the neighbour had gone round a full link and never come home, so such routes were laid again while a drain was blocked. The seed
passed. But with that rule switched on only at the fatal moment it still failed: the rule had merely changed the history. It was thrown away.

The cause was that a placement stores its paths, and not the way back of packets that recirculate. Each routing found that anew, by the prices of the
moment. It is now sought first in what is left of the reservation, and the neighbour's load is then exactly what it reserved. The seed passes, again by
another history. With the fix switched on only at that moment, **the edit is still stuck**, for a further reason that was not traced. The routes of
register writes are not stored either.

## What is still open

- Of 20,160 later seeds, three did not come to rest. In 727449 and 729787 the version is live and a second copy cannot be loaded. In 730394 a drain
  that cannot succeed is shown as `draining`, and not as `blocked`.
- Seeds 414500 and 419452 do not come to rest. In the first a late copy's switch cannot be drained, and in the second an acknowledged edit's, while a drain lasts.
  Both report the link at fault. Detours round a reprogramming are still rehearsed and not reserved, and each run of fresh seeds has found new orders of events.
- A planted fabric promises room for the traffic, and none for a detour. Where one tenant's demand exceeds a typical link, as on the drawn rings and WANs with links half
  full, most switches cannot be drained. Edits are pushed to distant ones, their routes fill the links, and later edits are refused, after as much as a minute.
  With links 15% full, 3,100 edits on fifteen shapes had five refusals, all on one fabric of 14 switches.
- The rehearsal does not count route entries. A detour now goes without the backups that do not fit, but where entries are 90% taken a rollout can still be stuck, and says so.
