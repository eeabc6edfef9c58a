# One tenant must not slow another

## The problem

On the example fabric a hostile tenant could hold a neighbour's edit up for about a minute in several ways: eight dry
runs of 511 ports took every placer, one such deployment stalled the planner, declared demand took whole links, and a
flood of ordinary edits kept the neighbour's switches out of service.

## Ports

Every port can reach every port, so routing grows with the square. Processor time, for a full mesh of demand:

| ports | 8 | 16 | 32 | 64 |
|---|---|---|---|---|
| placing, on 1,200 switches | 0.04 s | 0.13 | 0.28 | 1.07 |
| each later set of routes | 0.01 s | 0.05 | 0.24 | 0.86 |

A limit on one deployment's ports would still let 16 of them cost seconds in every drain. So the quota is on pairs, summed
over the tenant: 2,048 is about 0.4 s. This bounds the harm and does not remove it. A tenant to whom the operator gives
hundreds of ports still makes the planner wait for its routes.

## Links

| option | why not, or why |
|---|---|
| A limit on declared Mbit/s, or on each rack's uplinks | Simple to explain, but says nothing about a thin link in the middle of a WAN. |
| Check each link after placing | Refuses demand that would fit the quota if it were spread over two paths. |
| Always show the placer the rest of each link as taken | Touches 20,000 links in every job, and makes all of them look nearly full. |
| **Check, and only then place again with the rest shown as taken** | Costs nothing for a tenant within its quota. |

## Reprogramming

A rate limit with a burst large enough for 16 first deployments is also large enough to take every switch of a small
fabric out. We queue instead: a tenant with more than three edits in ten seconds yields to others' edits.

The first version held back *switches* that only the busy tenant wanted. The neighbour's edit was still not live after 54 s.
The flood wanted the neighbour's switches too, and a switch that lacked yet another segment went straight from one
reprogramming into the next, without returning to service. Holding back *segments*, both when a switch is claimed and
when it is about to be loaded again, brought the edit to 2.8 s beside 22 edits a second (one run, on a loaded machine).
That is one wave that was already out, and its own.

A flood by the operator, or by many tenants each below the threshold, is not queued.

## Requests

A ninth request under way was answered 429, so a script that fired twenty at once failed. They now wait their turn, up to
1,024, and reads have their own queue so that a tenant can watch its own slow edit.

## The rules in detail

### Sharing a link

A packet within demand is never dropped for want of credit: it waits. Each deployment has a queue of its own for each link, in which its
packets and messages keep their order. A message that does not follow packets, such as a commit or a register's writes, passes a queue of 16 KB of them or more, so a flip does not wait for a backlog at each step. When the link is short, each first gets what is reserved for its demand there,
then what is reserved for its backups, and then an equal part of the rest. So whatever a deployment sends over a link beyond its
reservation uses only idle capacity, and delays only that deployment. That may be one large flow, traffic to other ports than it declared,
the register writes of its excess, or a snapshot of its registers.

| a deployment's queue | what is limited at its ports, and nobody else's |
|---|---|
| would take the link 0.5 s | its excess |
| would take it 5 s, and has gone on growing for 4 s | the rest too, as `fabric_overload`, until it shrinks at half the link's rate or is back at 5 s |
| would take it 5 s, and one port alone sends twice the link's rate into it | all of that port's traffic, at once, by 40% every 100 ms |
| is among the longest, when over 128 MB wait for the link, and would grow to 224 MB in 0.75 s | all of it, by 40% every 100 ms |

A drain of that link's switches waits for such a queue, and so may another tenant's edit that reprograms them. That is about 5 s under a lasting overload,
and 7 s behind a flow of eight times the link's rate. What several ports send together cannot be told from the backlog of a stall, so its first 4 s are not limited. A queue that drains costs no packet within demand, however long it is. Only past 256 MB are the longest queue's newest packets
dropped, as `link_overload`. That takes notices that are lost, or several full queues that empty into one link together.

### Sharing a switch

No processor time is reserved, since a program's worst case is far from its usual one. Instead, until the switch has caught up with its links,
a segment runs for at most 25 ms more than 16 ns for each of its bytes, and for 100 ms at a time. Its further packets are **deferred**: they are held, in order, while other deployments' packets go on, and are run 25 ms at a time, one deployment after another. While the
switch is behind with its links, deferred packets get half of its time at most. If their queue does not shrink, their own deployment gets notices. If they have not caught up
while the switch's segments have run for 30 s in all, they are dropped as `hold_overflow`, since they would hold up every drain of that switch.

## Details that api.md leaves out

These hold as of 0.7.0.

### Tenants

A deployment named `acme.shop` belongs to the tenant `acme`, who may call it `shop`. A tenant can name
nothing outside its prefix, and no other tenant may be given its VNIs, so no request of its own can reveal another's
deployments. If the operator has put or left one on such a VNI, the tenant learns only that it is in use. It does see the switches that run its segments, and a refusal tells it how much room is free.

- `PUT /v1/tenants/NAME` always gives a new token, and `PATCH` never does. Only a token's hash is stored.
- Both change only the rights that they name, and leave the tenant's deployments alone.
- When a token is replaced or removed, its requests that are under way get 401. A version must keep to the rights that hold when it is stored.
- A change of VNIs gets 412 if it would leave a tenant's port open to other senders than that tenant's own.
- If `--deliver-to` names hosts off loopback, adding the second tenant gets 412 until `senders` cover every deployed VNI. A tenant whose hosts cannot send has `warnings`.

| a tenant's rights | | left out |
|---|---|---|
| `senders` | Up to 32 networks whose hosts may send on its VNIs. Endpoints follow a change within moments, also for what is deployed. They go by the source address, and count what they turn away as `malformed`. All tenants with `senders` may have 512 networks and VNI ranges together. | the cluster's machines, `--vxlan-host` and loopback, as for VNIs of no tenant. While there is at most one tenant, also the `--deliver-to` networks. |

Over any of the three quotas on ports, links and room, the answer is 403 and names the limit. They hold for what the tenant
submits itself, and one that is lowered takes nothing away. A deployment counts with the largest of its versions that still hold room, and a
version that must wait for another's rollout to give some up gets 503. A tenant with more than three edits in ten seconds is not
refused, but its switches are reprogrammed after those of other tenants' edits.
