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
