# The leader among 600 unequal tenants

## The problem

With 600 unequal tenants the leader was 87% busy while much of the machine was idle, and its steps took up to 7.7 s. The aims were that a step never waits for a worker, that its work follows what has changed,
that a failed search is not repeated in vain, and that the lease does not depend on the thread. [The measurements](../runs/where-the-time-goes-among-600-unequal-tenants.md) describe the workload and the model. Each figure is one run.

## What was kept

| change | what it gained alone |
|---|---|
| [A process vouches for a busy leader.](../bugs/leader-stalls/a-busy-leader-was-deposed.md) | No speed. A full collection of garbage took 7.3 s, and 3.4 s of silence depose. |
| [A read looks only at its own losses.](../bugs/leader-stalls/status-reads-slow-a-leader-that-is-behind.md) | Not timed. |
| [A failed search waits for what it named.](../bugs/leader-stalls/hopeless-searches-never-backed-off.md) | Nothing on this workload, where no search fails. |
| [A flaw that only one switch can mend voids no order.](../bugs/planner/a-detour-was-renewed-for-any-return.md) | Discarded routings fell from a fifth of all to between 1% and 12%. |
| A switch is claimed carefully only once a detour has been refused, and not because an overtaken edit gave it back. | In 60 edits, steps waited for 0 s and not 2.6, and the longest took 0.9 s and not 2.2. |
| An edit pays 0.12 hops for each node of the routes that it would detour, and not 0.02. | 16,300 nodes of generations for 60 edits, and not 21,100. The median fell from 18 to 13.5 s. |
| Steps lay more routes as the backlog grows (`Policy.backlog_for_larger_steps`). | 14% less of the thread for each node of a generation. The longest step grew from 1.0 to 1.7 s. |
| Free tags are a bitmap for each node (`routing/tags.py`), and not a walk of its generations. | From 4.5% of the thread to 1.5%. |
| One running sum of all charges, and ports and demand indexed once for each chain. Indexes of keepers, of laggards and of exits. | Not timed apart. Each was 1% to 3%. |
| A rehearsal checks a light detour only on the busy links. | From 17.9 to 6.5 core-s of the placers for a wave's admission. It ended no sooner, since the thread was the limit. |
| Upkeep waits 5 s after a crowd. | Not timed: the model seeks no better splits. In a real run such moves began just before the next wave's arrivals. |

## Steps still wait, in three cases

A step no longer waits for the detours of a usual load, since each bystander gets its own by an order. What is left was under 1 s in a wave of 40 s. It still waits for a repair, for the rehearsal of a drain, and for routes whose orders have been in vain.

| option, none of them built | why not |
|---|---|
| Give the step up at its first job, and replay it when the answer is there | A rehearsal's verdict holds only for the state that it saw. Each acknowledged edit would void it, so on a busy fabric a drain would starve, or fall back to waiting after losing seconds. |
| Let quick steps run beside the one that waits | Two drafts would have to be merged, and no rule says when that is safe. |
| Freeze only the claims while a search is under way | Edits need claims, so they would wait as long. |

So waiting packets are still not swept during a slow rehearsal.

## What lost, and wrong guesses

- **More arrivals at a time**, 20 and not 8, and **more placers**, 10 and not 6. A wave's admission took 12 to 13 s either way. The first had lost once before.
- **Edits in place from 45% of SRAM,** and not 60%: a median of 21 s against 24, which is within the noise.
- **That waiting for workers was the bottleneck.** It was 15% to 23% of a late wave. The thread's own work was the rest.
- **That a hot spot would show with wide tenants.** Once their routes were no longer square in the ports, the profile was as flat as before.
- **Taking reports that hold only counts less often.** By a small real run, they may take a third of the thread under traffic. But the age of counts is a promise, and its budget has no slack.
- **Fewer scans of young objects.** They take 4% of a real leader, since the health checks' HTTP client makes a few cycles each second, and any garbage turns the scans on. To ignore a few cycles would let those that hold a request's body pile up unseen.
