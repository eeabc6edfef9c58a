# Three waits that had no end

## Route entries on a switch that only relays a hand-over

**The problem.** Two hand-made cases failed. An edit whose only relay had 0 or 3 entries was acknowledged, and never went live. And a relay kept its entries for as
long as the routes served, so on a full switch *another* tenant's next edit never went live.

| option | |
|---|---|
| Reserve them in the placement. | `route_entries` also says which switches a deployment crosses. Every relay would count as crossed for good. Not built. |
| Let a switch give up part of a generation. | A change to the nodes' protocol, for a rare case. Not built. |
| **Borrow the half that is kept for next generations.** | It is all free at rest. The placer checks that a hand-over fits in it. If a finished hand-over leaves a switch over half full, its deployment gets new routes. |

## A queue of 40 s

**The problem.** Traffic within demand was limited only after its queue had grown for 4 s, since the backlog of a stall must cost no packet. One large flow fills a queue much sooner.

| option | |
|---|---|
| Limit all ports once a queue is deep. | A stall would cost packets. |
| Count each ECMP path at the rack, and limit what passes its share. | Exact, but it adds a counter to the packet loop. Not built. |
| Move the queue to new routes, as after a failure. | That frees only the link's far end. Not built. |
| **Tell the ports how fast the queue is being filled.** | A port that could not be sending so fast is not the source, and is left alone. A backlog comes at the processor's speed. |

The deepest queue in a model of one port and one link, in seconds:

| times the link's rate | 2 | 3 | 4 | 8 | 20 |
|---|---|---|---|---|---|
| before | 5.4 | 10.7 | 17.7 | 42.2 | 122 |
| after | 5.2 | 6.0 | 5.8 | 6.8 | 13.6 |

It costs this: a backlog that is released for 0.4 s or more, at over twice the link's rate but not much faster than its port may send, now gets that port limited while it comes.
Several ports that flood one link together are still limited only after 4 s.

## A spare copy that cannot be loaded

[It stays as it is](../bugs/planner/a-spare-copy-never-loads-on-tight-links.md). To load the spare, a link must be overloaded, or the tenant's packets be held, for one reprogramming.
If the leader died just then, packets with a path would be dropped. Left alone, the tenant pays that same reprogramming only if its other copy dies.
