# Routes leave a drain's switches while its copies move

All figures are from the cluster of `benchmarks/creep/scale.py`: the real reconciler, placers and routers on instant nodes, with a clock that follows
processor time. The machine was shared, and the same work took up to a third longer from run to run, so trust the counts before the seconds.
**None of this was timed on a real cluster of full size**, since no idle machine was to be had.

## The problem

A drain of 334 switches among 5,000 took 12 to 17 s. A timeline and a sampling profile showed three causes.

1. A placement and its rehearsal walked every switch, link and deployment in Python. That was nearly half of their 108 ms, and every edit pays it.
2. The switches were claimed only after the last move. By then nearly all deployments crossed one, even those that had just been moved, since their new backups
   knew nothing of the drain. So the claim routed them again, and the planner waited for that.
3. In a burst of first versions, the placement that had lost two races was favoured, but waited in line for a placer. All those ahead of it stood back for it,
   were placed on the same fabric, and lost to each other. Then they were favoured too, one at a time: 135 placements had been begun before the tenth was stored.

## The roofline

A drain cannot end before one outage, 1 s, plus a placement and a flip: about 1.2 s. Beyond that the leader's one thread is the limit, and it is about 90% busy throughout the large drain.
It spends about 35 ms on a deployment: two passes of the gate, tags, configs for 27 nodes, their reports, and two saves. No function has more than a sixth of that.
That makes 1.7 s for the 50 deployments that a drain of 80 touches, and 7 to 8 s for the 220 or so of a drain of 334. To reach 5 s, the leader must spend under 20 ms
on each, which takes moving configs and reports out of its thread. More placers, or placing all moves in one job, would save only part of the gate's 13%, so neither was built.

## What each change gains

Each row adds one change to the row above. Three drains of 80 among 1,200 switches (seeds 3 to 5, not those that were profiled), and one or two runs of one drain of 334.

| | 80: seconds | 80: configs sent | 334: seconds | 334: leader, placers, routers in CPU s | 334: configs |
|---|---|---|---|---|---|
| before | 2.9, 2.5, 3.4 | 5,327, 5,363, 6,885 | 13.4, 11.8 | 10.0, 28, 13.2 | 20,100 |
| A. No walks of the fabric | 2.7, 2.6, 3.3 | 5,314, 5,559, 6,169 | 11.6 | 9.6, 21, 11.5 | 19,500 |
| B. Moves are sought only among those with copies on the switches | | | 11.3 | 9.4, 22, 12.3 | 20,100 |
| C. A rack's drained uplink is no flaw that another switch could mend | | | 11.5 | 9.3, 22, 12.2 | 19,800 |
| D. The drain plan | 2.6, 2.2, 2.5 | 3,826, 3,935, 4,455 | 9.9 | 9.0, 22, 8.4 | 16,500 |
| E. Fewer walks of a healthy generation's entries | | | 9.0 | 7.8, 19, 8.1 | 16,400 |
| F. The favoured placement skips the line | 2.5, 1.9, 2.5 | 3,898, 4,082, 4,417 | 7.4, 9.0 | 7.2, 20, 7.6 | 16,600 |

Mean hops after each drain were the same within 0.03. No change touches a split, so bytes are the same. Among 600 small programs a drain of 80 fell from 16.0 to 9.8 s.

- **A** gives the very same placements, routes and schedules, by a digest of 31 edits at 1,200 switches and 61 at 5,000. Placing, rehearsing and routing one edit fell from 36, 9 and 19 ms to 25, 3 and 13
  at 1,200 switches, and from 56 to 75, 21 to 28 and 23 to 30 ms to 48 to 54, 10 and 21 to 24 at 5,000.
- **B and C** are within the noise of a drain. B was 4% of the leader in the profile, and ran at every step for as long as any switch was under maintenance.
  C saves a generation whenever another tenant's switch comes back, which `tests/rollout/test_drain_plan.py` shows.
- **D** is `rollout/drain_plan.py`. Claiming a host before its copy has moved would also have saved the second generation, but leaves that segment on one copy for an outage. Keeping off
  switches that stay in service needs no new argument for safety: to all other code it is a passing detour. Its cost is that a rack loses a backup up to one outage sooner, and that in a large drain a free switch may wait 4 s for its grant.
- **F** alone took 60 first versions from 4.8 to 4.0 s, on two seeds. With all changes, on three others, they fell from 5.3, 5.1 and 5.4 s to 4.4, 4.5 and 4.1, with 0, 0.09 and 0.08 more hops,
  since the order of placements differs. The slowest of 60 edits at once took 3.6, 2.5 and 3.6 s before, and 2.6, 3.3 and 3.2 after: no clear gain.

## What lost

- **Exact distances for a search that obstacles mislead** (46e244c2). A bypass round a spine's only link into a pod floods the whole plane: 0.7% of searches made over 80% of the heap's entries.
  A breadth-first search without the obstacles ends that. It saved 1 ms of a route at 1,200 switches and 5 at 5,000, nothing of a placement, and took 1% more route entries at 1,200.
- **Lanes** (b0fddef8): each placer prefers its own share of the switches. The guess was that placers race for equally good idle switches. It was wrong: they lose on the same few
  switches, many in a row, for the reason under 3. Lanes gained nothing at prices of 0.1 to 0.8 hops. On top of F they gained 8% (4.0 to 3.7 s).
  They are left out, since what they cost a full fabric in packing was not measured.

## Still missed

The drain of 334 takes 7 to 9 s, where the target is 5. Fourteen edits during it had a median of 2.9 s, and the slowest took 6.0, where the target is 3: they share the leader's long steps.
