# Keeping a night's events through a maintenance

**Problem.** The store keeps 4,096 events, and the owner with most loses its oldest. The cluster's own events are one owner, so a
machine's death shared its room with every step of every switch. In a trial of daily use, one maintenance of the fleet wrote about 2,100 events.

| option | outcome |
|---|---|
| Fold repeats as they are stored | Not built. It changes the stored record, rewrites records that a reader with `after` has seen, and loses the times of single switches, from which `GET /v1/rollouts` is made. |
| Give each kind a share | Not built. With hundreds of tenants a share is a few events, and a rare old kind would outlast the latest `live`. `reprogramming` and `reprogrammed` would also be forgotten at different times. |
| Make an owner's routine events another owner | Not built. A tenant with both sorts would get two shares. |
| Choose the owner as before, and take its routine events while they are at least half of its own | Chosen. Nothing stored changes. |

Repeats are folded when they are read, and severity follows from the kind, so both apply to events that earlier releases stored.

**Cost.** Processor time, in a loop that records into a full table, on a shared machine: an event takes 0.19 to 0.25 ms with one owner and 0.25 ms with 600, against 0.18 and 0.21 ms before.
Folding a full table for one request takes about 9 ms. Neither was measured in a large cluster.

**Left.** A flood of a kind that is not routine, such as `stranded` from a flapping link, still pushes out its owner's older events.

## Details that api.md leaves out

These hold as of 0.7.0.

### Requests

| request | answer |
|---|---|
| `GET /v1/events` | [The timeline](../../docs/reference/api.md#events). Up to 4,096 events, which are stored. Whoever has most loses its oldest, so no tenant can push out another's. Those with an `author` are the audit trail. Up to 4,096 more are of the kind `written`: in each minute, an author's first five writes to a deployment over HTTP, with their rows, or its first over P4Runtime. |

### Events

The *routine* kinds come for each switch or wave: `draining`, `drained`, `reprogramming`, `reprogrammed`, `restarted` and `detoured`.
When the store of events is full, an owner loses its routine events first, as long as they are at least half of its own.

With `folded=true`, repeats are given as the latest of them, with `count`, `first_at_s` and the `switches` of all. A repeat comes within
five minutes of the last, and has the same kind, deployment and version. Unless it is routine, it also has the same message. An event with an `author` is never folded.
