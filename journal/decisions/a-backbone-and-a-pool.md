# A backbone, and a pool of uncrossed switches

An edit is quickest on switches that no route crosses, the *pool*. [Prices alone](an-edit-inside-the-outage.md) sent edits there, and the pool ran dry, since half of the switches
that an edit left stayed crossed. On `kestrel` routes grew from 11.3 to 14.2 hops in 300 edits. On a real `crowd` an edit took 9 generations, and the p99 was 6.3 s.

The invariant that was missing: **a route crosses only the backbone, its own racks' uplinks and its own hosts.** Any other switch is then free as soon as its last copy retires.

## What each change gains by itself

These are from the real placer on compiled chains of the outside generator, with no leader and no nodes. Generations are counted from the routes: one for the edit, two for each
other deployment on its new hosts, and one if it crosses them itself. They are for each edit of tables. Each row is one run, on the inputs that the prices were tuned on.

| `kestrel`, each row with those above | hops after 0, 300, 900 edits | edits 600 to 900 that wait for a detour | pool after 900 | background generations |
|---|---|---|---|---|
| before | 11.4, 13.7, 20.9 | 106 of 183 | 3 | 0 |
| routes keep to the backbone | 12.4, 15.0, 19.2 | 20 | 8 | 0 |
| spare copies pay rent, and deployments are placed again between edits | 11.2, 13.7, 14.1 | 0 | 179 | 1.0 to 1.7 |

| `crowd`, each row with those above | hops at first | generations: edits 1 to 300, 301 to 600 | pool at first |
|---|---|---|---|
| before | 6.0 | 8.9, 19.4 | 68 |
| routes keep to the backbone | 6.4 | 1.4, 6.4 | 263 |
| an edit pays for each other deployment, and first versions pay rent | 6.4 | 1.4, 4.4 | 250 |

The rest needs the leader. These are on the instant nodes of `benchmarks/creep`, with no time for splitting, on a loaded machine.

| | edits of tables: median, p99 | generations for each edit |
|---|---|---|
| `crowd`, 200 edits 0.5 s apart, before | 1.36, 2.74 s | 7.4 |
| `crowd`, 600 edits, with the above and switches kept for frequent editors | 1.30, 1.96 s | 2.7 |
| `kestrel`, 300 edits 1 s apart, with the above | 1.15, 1.37 s | 1.65 |
| the same, with the outage begun as soon as hosts are chosen | 1.10, 1.18 s | 1.69 |

Keeping switches for frequent editors was not measured alone. The last row also has other work on the leader.

## What it costs

- **Hops do not come back to 11.** They settle near 14. A first version has every second segment on an aggregation switch or a spine, and those of the backbone cannot be reprogrammed cheaply.
  A floor of one hop for each segment, 7.5, was a wrong guess: a tenant's ports are in two or three pods, which adds about 3.6.
- **Moves in the background detour others**, about 6,000 packets for each edit on `kestrel`, where there were none. And an edit that comes during its own deployment's move waits for that outage: 2 of 111 edits of entries did.
- **On `crowd` the pool still runs dry**, after about 450 edits. It has 1,538 copies, and only 298 switches are neither uplinks nor backbone. Without frequent editors' switches, edits 900 to 1,200 took 11.7 generations.
- A fabric that is 80% full packs as before (82.2% against 82.3%, and the same bytes), with one more hop.

## What was tried and lost

| | result |
|---|---|
| Rent for every copy, and not only spares | 13.0 hops at first on `kestrel`, against 11.4, and 15 in the end. |
| No rent for copies that carry packets | Good on `kestrel`. On `crowd` the pool began at 160, not 290. So they pay if their traffic is light. |
| The same rent for each such copy | Two more hops on full fabrics, whose tenants are light and have long chains. It is now divided among a chain's segments. |
| The same rent for edits | On `crowd`, 64 of the first 167 edits took a detour while the pool still had switches. |
| Three or four planes | 15.6 and 14.8 hops after 300 edits, against 15.0 with two. Each plane takes 30 switches from the pool. |
| No rent on the backbone | Spare copies of first versions all raced for its 76 switches. 60 deployments took 0.7 s longer. |
| A price on hosts with fewer than two neighbours that may be crossed | On `crowd` 3.2 generations against 4.9, and on `kestrel` half a hop more for nothing. Only light deployments pay it. |
| Half a generation a second for moves | The pool of `kestrel` was down to 24 after 1,500 edits. |

Not built: a backbone that grows from the routes that exist. Each pod would open other planes, and a router knows too little of others' routes. Two spines instead of 16 would
free 14 switches, and one failure would then hit every tenant. Draining a switch onto its bypasses, with no generation at all, would end the problem on `crowd`, but changes the forwarding protocol.

On several machines two planes would send all traffic between pods through two machines. So each machine has a plane. A packet then changes machines 0.84 times, as before.

## The prices in detail

### Hosts

Every switch has a price. Its unit is the hop, so that it can be weighed against a longer route. It rises with the deployments that would detour if the switch were
reprogrammed, with how well connected it is, with how rare its model is, and, for an idle switch, as idle ones run out.
A dynamic programme finds the chain with the least hops by traffic plus prices. Spare copies go near it, but
on another machine and in another domain.

Waiting has a price too: 40 hops for each second of an edit or a first version, and 4 for each second of a move, up to 60 hops. That keeps copies
off models that are slow to reprogram, and off switches that would need a second wave.

A failed attempt changes the next. Where `max_hops` binds, prices give way, the longest route is minimised,
and a port that is still too far gets copies of its own. Traffic too large for one link gets several chains
side by side. In both cases a segment may have more copies than `copies`.

That takes some milliseconds. Where it finds nothing, a **thorough search** follows, for about a second, or four on
1,200 switches. It chooses hosts and paths together, by branch and bound over a linear programme. Its effort is counted
and not timed, so a busy machine gets the same answer.

An edit keeps the copies of unchanged segments, unless no routes within the limits exist with them.
Where old and new do not fit side by side, a copy `evicts` old ones, and may be `late`: loaded only after
the flip. A switch is out while it is loaded, so two rules prevent deadlock, in any order of loading:

- Every serving segment keeps two copies, or one on a switch that is not loaded before the flip.
- Every new segment has two early copies, or one on a switch that takes no late copy.

On switches with no free block, changed segments whose hosts form an odd ring cannot keep both rules. Such an
edit is refused, though not as proven: one particular order of loading might serve.

### The backbone and the pool

The **pool** is the switches that no route crosses. An edit whose new copies all go there needs no detour, and is live after one outage and one generation.

To keep a pool, a deployment's routes cross only its own hosts, its racks' uplinks, and the **backbone**. So a switch whose last copy retires is free again.
The backbone follows from the fabric alone. On a Clos it is two planes, with eight spines of each. On more than two machines it has a plane for each machine, with fewer spines.
A fabric has none if it has under 100 switches, or if the backbone would take over a quarter of them. A path leaves these switches if that is the only way to find room on links,
to keep `max_hops` or to avoid a failure, or if it saves over four hops.

These prices hold where there is a backbone, or where at least 48 switches hold and carry nothing:

| who | pays, in hops |
|---|---|
| an edit, or a move for a drain | For 0.15 s of waiting wherever any route passes, and 3 for each other deployment that would detour, up to 18. |
| a first version, or a placement in the background | Rent for each switch that it keeps out of the pool, which rises as a domain runs out of them. Spare copies pay most, so they go to uplinks. Copies that carry packets pay only if the demand is under 4% of a link. |
| any placement | At least 8 for a switch that would have to wait for another wave. |

A deployment with three edits in the last minute is **edited often**. The switches that hold only such deployments' segments, retired or not, are kept for them. Others pay as for a wait, and none is emptied.

An edit's hosts are chosen first, by themselves. If they are all in the pool, their outage begins, and routes are sought meanwhile.
Any placement prefers a free switch that already holds the segment, so an undo often reprograms nothing.

With hundreds of small tenants there are more copies than switches, and the pool runs dry. An edit then takes the switches that the fewest others cross.
[The journal](a-backbone-and-a-pool.md) has the figures.

## Details that placement.md leaves out

These hold as of 0.7.0.

### The backbone and the pool

To keep a pool, a deployment's routes cross only its own hosts, its racks' uplinks, and the **backbone**, which on a Clos is a few spines of two or more planes. So an edit frees as many switches as it takes.
Prices steer edits to the pool, and everything else away from it.

This is only an optimisation. A path goes anywhere if it must, or if that saves over four hops. A fabric of under 100 switches has no backbone, and with hundreds of small tenants the pool runs dry.
[The journal](a-backbone-and-a-pool.md) has the prices and the figures.
