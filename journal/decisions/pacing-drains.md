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
