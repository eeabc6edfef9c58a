# Making room, and fabrics where everything is known to fit

**The problem.** On a fabric with eight large switches, the first tenants were split for the large model and took them all.
A later tenant with one table of 17 stages was refused, though all four fitted in another order. Nothing we had could say
how often such things happen, since a refusal looks the same whether it is right or wrong.

**How we came to know.** Two judges, neither of which shares code with the search:

- *Planted fabrics.* The generator gives each tenant random hosts and paths, and then sizes links, `max_hops` and
  `route_entries` round them. Any refusal of a first version is wrong. An edit may truly not fit, if the links are very full.
- *An exhaustive search*, an integer programme over hosts, owners, turns and flows, for four to seven switches.

## The options, in the order in which they were added

`python -m benchmarks.control.planted --seeds 2 --edits 50`, on fabrics of 24 to 45 switches that are half full. Times
everywhere are CPU time on a loaded machine.

| | refusals in the 12 shapes with ample route entries |
|---|---|
| the quick search, with a price on rare models (`--search quick`) | 15 |
| **and the thorough search, and moves** | 1 |

The two shapes whose route entries were 90% taken had 107 more with the quick search alone.

**Split for the plentiful model.** A price on large switches is not enough by itself, since a segment that was cut for
one has nowhere else to go. Nor is splitting it again later: the new split usually carries a byte more, which would lower
the tenant's MTU behind its back. So the first split is for the largest model that has two thirds of the room. The cost is
real, since a tenant on an empty mixed fabric may carry a byte more than the large switches would allow. Offline, where
all tenants are known, the large switches that are left over are used for that.

One giant table still made *every* segment of its program need a large switch. Teaching the search two models would have
touched its C loop. Showing it that one table scaled down took 40 lines.

**The thorough search.** The quick one picks hosts without looking at links, and then lays paths greedily. I weighed one
integer programme for the whole problem. That is what the exhaustive judge is, and it needs a variable for each link,
segment and hop, which is millions on 1,200 switches. Column generation needs only a shortest path for each port, keeps
`max_hops` exactly, and leaves packing to the real packer. It runs only after the quick search has failed, so placements
on a roomy fabric are the same as before: 9.77 hops on `benchmarks.control.placement --mbps 400`, and 15 to 20 ms either way.

**Two ways to move others.** The first version used one recursive search both offline and live (the commit "place: a
thorough search, making room, and a price on scarce room"). It keeps each step a valid transition, which a running
fabric needs. Offline it missed swaps, where each of two tenants needs the other's place. Negotiated congestion finds most
of those, but gives no order of steps. So each is used where it is right.

Moving before the acknowledgement, and not after, was the other choice. It makes the answer slower by a rollout for
each move. But nothing is promised that depends on another tenant's rollout, and a new leader needs no memory of the plan.

## Wrong guesses

- *Route entries are short because of backups.* They were short because of our own caution: traffic was spread over up to
  seven paths to leave backups room, where the planted answer had two. With few entries it now spreads only if it must.
- *More copies never hurt.* The linear programme added copies freely, to shorten paths, and so took the room that the tenant
  being displaced needed. Extra copies now count as going against the search's advice.
- *Sixteen wishes cost little.* On tight fabrics most refusals are right, and they tripled the simulator's time (110 s
  against 37 s for 40 seeds). Two wishes for each deployment that could move keep 24 of 29 successes, in 50 s.
- *Half full is half full.* With `copies: 1` an only copy pins its switch. Each edit left the unchanged segments behind, so
  after 80 edits all 32 switches were pinned, and 155 of 200 edits were refused. Taking the neighbours along made that 32
  on the same fabric, and 30 instead of 22 on another. Those planted answers pin most or all switches, so they promise no
  edit any room. The generator now counts pinned switches as a resource. Then 3 of 600 edits were refused, and now none is.
- *Live, the searches would be the slow part.* It was the rehearsal, in the leader's own tick: 17 s for a burst of twelve
  edits on links that are half full. At an edit a second the backlog grew until an outside check gave up, and under every
  kind of fault two drains took over a minute. Three quarters of that was backups, which judging harm never reads. It is now 4 s.
  Making the backups themselves cheaper, by remembering failed searches and bounding their length, gained nothing measurable.

## Where it stands

| | asked | refused |
|---|---|---|
| 14 planted shapes, offline and running, 4 orders, 2 seeds | 1,584 first versions | 0 |
| the same, 200 edits each | 5,600 edits | 1, on a WAN with links 90% full |
| `planted-clos` and `planted-wan`, real programs, offline in 4 orders | 116 | 0 |
| the same on a real cluster, in one order, with 200 edits each | 429 | 0 |
| links, hops, entries and copies all tight at once | 80 first versions | 1 |
| a Clos whose route entries are 90% taken | 136 first versions, 400 edits | 1, and 13 |
| a WAN whose route entries are 90% taken | 48 first versions, 40 edits | 6, and 2 |

Against the exhaustive search (`python -m tests.place.needless 300`):

| | refused | needlessly |
|---|---|---|
| beside the others | 471 of 900 | 0 |
| as an edit | 172 of 460 | 0 |
| by moving others | 266 of 297 | 3 |

With the leader's rehearsal on top (`python -m tests.simulator.needless 120`), 11 of 175 refusals and 6 of 86 blocked
drains are needless at most. Nearly all are a switch that could be drained only if deployments that do not cross it were
routed afresh too, or a register changed its owner. The leader does neither for a detour.

Route entries are the weak spot. They are known only once the backups are built, so no search can see them coming.

**Later.** In negotiation, past fights were *added* to a switch's price, and after twenty turns they drowned the sign of who was in the way. They now multiply it, as in
PathFinder. Seed 12 of the three above is found with five of six search seeds, where it was with three. Seeds 219 and 258 are still mostly missed.

## Details that placement.md leaves out

These hold as of 0.7.0.

### Making room

So the order of submission matters little. It still can in three ways, none of which holds for `tasuki place`:

- A switch that the fabric cannot do without, such as a rack's only uplink, takes no new copy once traffic crosses it.
- Two deployments cannot swap places without free room for one of them.
- A deployment that could move only by adding bytes stays where it is.
