# Stripes for placers

> **Tried, and not kept.** The code is [a patch](stripes-for-placers.patch) to `a40a93ed`.

Six placements are made side by side, and cannot see each other. Among `kestrel`'s 60 first deployments most lose a race for room, and those that lose two then wait up to 2 s for their turn to be favoured.
The guess was that they all want the same few switches. So each placement that began beside others was made to prefer every sixth switch.

`python -m benchmarks.creep.scale --edits 0`, one run each. A first deployment that loses no race takes two jobs of a placer, and an edit three.

| price off the stripe, in hops | first deployments: jobs for each | all live | hops | 60 edits at once: jobs | all live | hops | a drain: jobs |
|---|---|---|---|---|---|---|---|
| none | 2.9 | 4.7 s | 11.3 | 3.0 | 3.4 s | 12.5 | 80 |
| 0.3 | 2.8 | 4.8 s | 11.2 | 3.0 | 3.5 s | 12.5 | 62 |
| 1 | 2.9 | 4.4 s | 11.6 | 3.0 | 2.9 s | 13.1 | 68 |

First deployments lose as many races as before, and edits lost none to begin with. A price that is high enough to change anything costs half a hop for good. A chain needs neighbouring switches, and a stripe
leaves too few of those. To hold the room of a placement that has lost, while only its clashing copies are placed again, was not tried.
