# The routes of many ports

**The problem.** Among 600 unequal tenants, one with 160 ports is crossed by nearly every reprogramming, and each of its detours held up the others. Its routes were thought to grow with the square of its ports, and the limit is 511.

## Where the square was

I guessed that it was in every deployment. It is only where the last segment needs an entry for each ingress port: in a program of one segment, which is told its port, or where the last segment has a register, whose lanes share no entry. Most small tenants have one segment.

| 160 ports, at b093a66b | groups | encoded |
|---|---|---|
| three segments | 7,705 | 0.6 MB |
| one segment, with a register | 56,220 | 2.5 MB |

Each of those entries has a group for each port, and they differ in a few at most. Each is also named once among the sources of every next hop. The router priced every port for every port too, and asked of each pair whether it had a path, whatever the segments.

## What was done

| change | gain |
|---|---|
| The router works on equal groups once, and remembers each host's distances to the racks. | One segment and 160 ports: placing 0.69 to 0.18 s, routing 0.50 to 0.19 s. Three segments: 1.11 to 0.74 s, and 0.86 to 0.44 s. On 300 random fabrics, with outages, passes and pick-ups, the routes are the same as before. |
| Entries are stored, and sent between the leader and its workers, as their differences from an earlier entry. | 511 ports: 24 MB to 1.0 MB, and 367 ms to decode to 28. Decoded entries share their hops. The long form still decodes, so no store is converted. |
| The leader leaves groups to ports out of its search for registers, and lists pairs of ports only where a rack is lost. | Not measured alone. |
| Routers take portions of a batch, the widest deployments first. | Not measured. Jobs were dealt out in turn, and one batch's routers had taken from 0.3 to 1.3 s. |
| A router is given up only if it stands still. | Not measured. After 5 s the leader used to drop a slow router's work, and do it again on its own thread. |

A real cluster of 12 switches, all on one core, with a program of one segment and a register. These are a first version and two edits, with 0.1 s for a reprogramming.

| ports | | acknowledged, s | live, s | the orchestrator, core-s | its workers | the switches |
|---|---|---|---|---|---|---|
| 160 | b093a66b | 0.5, 0.3, 0.4 | 1.6, 1.3, 1.3 | 0.5, 0.6, 0.6 | 0.4, 0.2, 0.3 | 0.5, 0.6, 0.6 |
| 160 | now | 0.2, 0.1, 0.2 | 1.0, 0.8, 1.1 | 0.3, 0.3, 0.5 | 0.2, 0.1, 0.1 | 0.4, 0.7, 0.8 |
| 511 | b093a66b | 1.8, 2.5, 2.9 | 7.3, 8.0, 11.1 | 2.7, 3.7, 6.3 | 1.6, 2.4, 2.5 | 2.7, 2.4, 2.5 |
| 511 | now | 0.4, 0.2, 0.3 | 2.8, 2.5, 2.5 | 0.6, 0.7, 0.7 | 0.4, 0.2, 0.2 | 1.5, 2.2, 2.1 |

## What was not

- **The nodes' messages still have every group.** A short form needs a new protocol, and a leader that speaks both during an upgrade. The switches' time above grows about as the ports do, so that was not worth it.
- **One entry for all ingress ports,** where the program never reads its port. It would not help a register's lanes, which are the larger case.
- **Stranded pairs** still have a reason each, since the API lists them so.

## What stands in the way

On 1,200 switches a detour takes about 2.5 ms for each port and each segment: 12 ms for the median of 360 unequal tenants, and 0.3 to 0.4 s for 160 ports. That profile is flat: searches for bypasses 25%, distances 12%, trying failures 9%.
A few shortcuts in the search gained nothing that stood out of the noise, and were not kept. A detour finds all its bypasses anew, although most are the last generation's. To keep those would save a third at most.
