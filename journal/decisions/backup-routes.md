# Backups that survive any one failure, on few switches

> **Superseded in part.** Backups now also [keep clear of any one machine or domain](outlasting-a-machine.md).

**The problem.** A node must fail over by itself, and cannot tell a dead link from a dead neighbour. The graph
must stay acyclic with its backups, or closing never ends. And every switch in the graph, backup or not, forces a
new generation when it is reprogrammed, so the graph should be small.

**Rejected on paper.** A shortest-path tree for each segment with loop-free alternates does not protect a spine
whose way down has died: in a Clos every alternate is further from the goal. Giving backups their own backups,
with onward routes from every copy, makes the graph larger, for failures that we do not promise to survive.

**Chosen.** Each hop gets one *escape* that avoids the neighbour and rejoins the lane only at a host. Entries are
built from the egress backwards and stored once by content. So the graph is acyclic by construction, and lanes
share entries with no code for sharing.

Measured with `benchmarks/control/placement.py --mbps 400` (1,200 switches, 60 tenants), by switching each part off. The
machine was shared, so times are CPU time and rough.

| | lasting nodes, median (most) | ms to route, median | tenants warned of overload |
|---|---|---|---|
| shortest escapes, anywhere | 48 (137) | 11 | 0 |
| escapes that ignore capacity | 27 (78) | 4 | 12 |
| **search the switches already in use first** | 28 (80) | 4 | 0 |

Keeping a lane under 40% of a link, so that its escape fits more easily, showed next to nothing: no difference at
400 Mbit/s, and at 150 Mbit/s one warning either way, with 11.35 hops against 11.48 and up to 1,933 entries against
1,071. It stays for a single heavy port on loaded links, which this benchmark does not have.

**What testing found.** The tests walk the entries under every switch and link failure, and ask of each dropped
packet whether it still had a path. Sixty random graphs passed at once. Of 3,000, eight did not: where a spare copy
was *next to* a dead owner, its way had no standby, because I had assumed that the first hop of an escape is never
the failed neighbour (fixed in 968afcf). Another kept a lane in the worse half of a divided fabric. All 8,000
cases of a later run pass, and the seeds that failed are in the tests.

**The cost.** Two failures on one lane leave a dead end until the next generation. Packets were dropped there at
first, which broke a promise. They are now [parked](parking-at-a-dead-end.md).

## Details that placement.md leaves out

These hold as of 0.7.0.

### Routes

- Ports flip in any order, so during a rollout a link is charged each port's larger load, old or new.
