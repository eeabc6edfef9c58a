# Pacing a drain under load

## The problem

At 3 Mpps on `kestrel`, nearly all lost packets were lost in the drain. A drain of 80 switches lays about 107 generations within a few seconds. Each costs 0.6 core-seconds and holds packets during its flip,
so the drain added about 10 cores of Python to a machine that had about 10 to spare.

## The options

| option | verdict |
|---|---|
| A budget of generations a second | It slows a quiet fabric, and does not slow down when the machine falls behind. |
| A window of generations under way, always | It clocks itself: under load each generation takes longer, so fewer are laid. But a quiet drain among 600 tenants would take its turns too. |
| **The window, only while the racks count more than 300,000 packets a second** | Chosen. |
| The same, by the declared rate | `kestrel` declares 3 Mpps even when nothing is sent. |

A generation is under way from when it is laid until the one before it has closed, and for 2 s at most, so a silent rack cannot stop a drain. The window is 6, and 2 for a mere return from a detour.
Moves' flips, the detours that their loads need, detours ahead of a drain and returns from detours wait for a turn. Repairs and tenants' edits do not wait, but they take turns from the others.

A wrong guess: pacing the renewals alone is not enough. A claim lays the detours of all that cross its switches in one step, so claims are cut into portions too.
A switch with more deployments than turns is left to the drain's plan, which detours them one by one ahead of the claim.

## The gain

`python -m benchmarks.creep.scale --edits 10 --burst 0`, with and without `--paced`, once each. Its nodes are instant, so it shows the bound and what the turns cost, and not the packets that are saved.

| a drain of 80 among 60 tenants | under way at most | generations | granted after |
|---|---|---|---|
| not paced | 41 | 54 | 3.4 s |
| paced | 6 | 55 | 3.5 s |

## Background work

Searches for better splits took two cores of 32 whatever the load, and their rollouts and those of shorter routes could lay three generations a second, or about 1.8 cores.
While the fabric is busy they get a quarter of both: one searcher, and 0.75 generations a second. Those are the limits, and the gain was not measured alone.

| option | verdict |
|---|---|
| No optional work under load | A fabric that is always busy would never get back the bytes and hops that edits cost. |
| Searches that sleep while the machine is busy | Not built. Other programs on the machine would slow them too, and it does nothing for their rollouts, which cost more. |
| **A quarter, by the same measured rate** | Chosen. |

That was not enough in overload. A better split still flipped in the middle of it, which held a whole backlog and overflowed the hold. So no optional rollout begins within 10 s of a packet being shed.

## Opening the window

Once bystanders rode out and backlogs stayed native, the window was what a drain waited for. Its last copies were loaded after 3.8 s, and their flips then trickled on for 3 s more.
These are single runs of `line_rate`, 36 s at 3 Mpps on 32 virtual cores, of which the host stole one to three. The code had leases and [a window for each lane](a-window-for-each-lane.md).

| generations under way, at most | `kestrel`: the drain | slowest edit | lost | `--tangled`: the drain | slowest edit | lost |
|---|---|---|---|---|---|---|
| 6 | 6.4 s | 2.2 s | 0 | 8.3 s | 4.2 s | 1.4% |
| 14 | 6.8 s | 3.0 s | 0 | | | |
| no limit | 4.0 s | 2.2 s | 0 | 10.0 s | 5.8 s | 0 |

None of those showed that the window saves a packet on plain `kestrel`, so it was opened to 256. **That was a mistake, made on single runs and a quick host.** On a slower one every five-minute run then lost packets.
These are runs of 30 s in turn, at 7c52a794, on a host that stole 113 to 407 core-seconds of each.

| generations under way, at most | lost, of about 95 million | slowest of nine edits, s | the drain, s | stolen, core-s |
|---|---|---|---|---|
| 256 | 1,307,449; 7,453,018; 5,290,510 | 5.7, 5.8, 5.1 | 10.8, 13.1, 14.2 | 402, 158, 183 |
| **6** | 0; 11,607 | 1.8, 2.5 | 6.9, 9.4 | 113, 407 |

A third run at 6 was not awaited. So the window is 6 again. A window that opens while no lane's probes come back late might have both gains, and was not tried.

## The window was idle for its first second and a half

The first six moves were laid during their switches' outage, and held every turn while they waited for it. The deployments that only cross the drained switches waited besides until all moves were placed.
Now those detour at once, and a generation that waits for an outage gives its turn up. It takes a turn again to flip, ahead of any that is yet to be laid.

With `kestrel`'s real programs on nodes that take 0.3 s over each config, three drains took 6.4, 6.5 and 6.8 s before, and 5.5, 5.5 and 5.7 s after. Each lays one generation for each of 43 to 48 deployments, so none can be saved.
If the flips after an outage need no turn, the drains take 5.1, 5.3 and 5.5 s. That lost, since twelve generations then flip together, and windows of 10 and 16 shed packets below.

These are real drains of 80 at 3 Mpps with no edits, one after another in three clusters, on 32 EPYC cores. The new code was the one whose flips need no turn.
Before any drain, 25.6 to 26.6 cores were busy.

| | window | the drain, s | busy; stolen cores | shed | to install; to close a detour, median s |
|---|---|---|---|---|---|
| b093a66b | 6 | 14.3 | 24.2; 1.4 | 12.4 million | 0.26; 1.00 |
| | 6 | 13.1 | 25.4; 2.8 | 2.1 million | 0.32; 0.47 |
| | 6 | **7.4** | 27.4; 0.3 | 0 | 0.22; 0.37 |
| new | 6 | 10.2 | 25.6; 3.0 | 6.0 million | 0.42; 0.71 |
| | 6 | **6.1** | 27.0; 0 | 0 | 0.19; 0.25 |
| | 6 | **5.9** | 27.7; 0 | 0 | 0.24; 0.38 |
| | 10 | 6.3 | 28.0; 0 | 0 | 0.55; 0.77 |
| | 16 | 7.5 | 28.5; 0 | 0.5 million | 0.62; 0.88 |
| new, another cluster | 10 | 6.0 | 28.7; 0 | 63,000 | 0.41; 0.73 |
| | 16 | 4.8 | 28.3; 0 | 0 | 0.57; 0.77 |
| | 10, and any number may wait for an outage | 5.5 | 28.2; 0 | 0 | 0.43; 0.63 |
| | 6, and the same | 7.1 | 28.7; 0 | 0 | 0.30; 0.44 |

**The target of 5 s is missed, and the pacing is not what stands in the way.** That was our guess, from the even pace. But a wider window only makes each generation slower by as much.
Nodes may use 30 cores of the 32, traffic takes 26, and the drain runs on the rest. A profile of the nodes in a drain is flat: a quarter each for their neighbours' messages and for reports, and 15% for configs.
A quicker drain needs cheaper packets or a cheaper generation. So the window stays at 6, and one that adapts was not built.
