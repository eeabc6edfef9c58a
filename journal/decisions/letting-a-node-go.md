# One function says whether a node may go, and its queues go to the store

**Problem.** Drains, restarts, moves and retirements each had a list of conditions, and each list lacked something. A model that wrote none of the code showed
four kinds of loss with no fault at all. No list named the queues for tenants' controllers.

**Decision.** `hardware/departures.waiting_for` answers for a node and a kind of departure. The kinds differ in what outlasts them: a reprogrammed switch keeps
its queues, a restarted rack keeps its address, and a retired node is forgotten. A planned stop goes by deployment, and shares only the question about queues.

## Where waiting messages go

Only the chosen design was built. The others were rejected by argument.

| option | why not, or why |
|---|---|
| Wait until the controller has read them. | An absent controller would block a drain for ever. |
| Copy them to another node of the deployment. | A planned stop has no other node. That node may be the next to go, and both could hold the queue after a change of leader. |
| Keep them in the leader's memory. | Every move, change and upgrade ends the leader's term. |
| **Seal the queue, and store it with its name, numbers and cursors.** | Chosen. A relay's positions still hold, and only one copy is ever read. Each batch read from it costs a small commit. |
| **A rack that restarts leaves its queues to its successor.** | Chosen for upgrades. A rack cannot be drained, so it queues until its last moment, when there may be no leader. |

A queue is stored only after a report has shown its seal, and forgotten only after a report has shown its release. So no crash counts a stored message as lost, and
no queue is stored twice. A deployment may have four full queues' worth in the store. Without a bound, a controller that never returns would add some with every upgrade.

## Closed generations that name a retired node

| option | outcome |
|---|---|
| Forget the generation, as before. | It was the only record of a cut-off rack. |
| Wait until it is forgotten anyway. | A dead rack then holds up every retirement. |
| **Take the node out, and keep its share of the balance.** | Chosen. Only `generations._retire` forgets a generation that has routes, outside a restore. |

## What went wrong on the way

- Waiting for all of a rack's generations to close hung. Current routes can name a rack only because they once picked up its buffered packets.
  Such routes hold back no move, and a retirement has them laid again.
- Waiting only for queues that were reported as not empty left false gaps in the counts in 4 of 200 seeds of `--departures`. It would also have let a silent switch go
  with digests that it had not reported. A switch now stays while any of its segments can make one.
