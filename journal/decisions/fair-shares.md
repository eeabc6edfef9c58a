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
