# Where the time goes among 600 unequal tenants

The goal: 600 tenants of very unequal size, deployed 60 at a time, are all live in 90 s, and an edit then has a p99 of 5 s at five a second. **Neither is met.** This says why.

## The workload and the model

The independent workload that showed 531 live after seven minutes is not ours. This one follows its description: 1,200 switches, 39,305 tables (16 to 400 a tenant, log-normal), and 4,731 ports (2 to 160 a tenant, Pareto, with a median of 3).
The copies take a little over half of all SRAM. Half of the programs are tangled, five tenants make half of the edits, and a third of the edits rename tables, reorder them or rewrite the program.
With the tables of the outside generator's `throng` unchanged, the copies need about 105% of all SRAM, so that workload can never be all live.

Real nodes for a quarter of it fill four cores. So most figures are from *the model*: `benchmarks.creep`, with real splits and real workers side by side, and nodes that obey at once.
Its clock moves by the leader's processor time, and gives each worker a core. It has no HTTP, store, traffic or counts, so its times are lower bounds. In a small real run those parts took up to half of the thread.
Each figure is one run on a busy machine, where processor times differ by a fifth from run to run.

## First deployments, in the model

| wave | before: s | generations | steps waited for workers, s | after: s | generations | steps waited, s | the leader's thread, s |
|---|---|---|---|---|---|---|---|
| 1 | 5.6 | 66 | 0 | 3.5 | 60 | 0 | 1.6 |
| 2 | 5.0 | 101 | 0 | 3.8 | 60 | 0 | 1.9 |
| 3 | 6.4 | 133 | 0 | 4.3 | 60 | 0 | 2.2 |
| 4 | 11.8 | 269 | 0.1 | 5.6 | 63 | 0 | 2.7 |
| 5 | 31.5 | 487 | 7.3 | 12.4 | 271 | 0 | 9.2 |
| 6 | 72.8 | 1,207 | 11.0 | 23.7 | 431 | 0.4 | 17.5 |
| 7 | stopped | | | 37.9 | 872 | 0.5 | 35.8 |
| 8 | | | | 39.3 | 868 | 0.8 | 37.1 |
| 9 | | | | 46.7 | 897 | 0.3 | 45.2 |
| 10 | | | | 47.5 | 866 | 0 | 45.9 |
| all | 360 in 133 s | | | **360 in 53 s, 600 in 225 s** | | | |

"After" has the changes of [the decision](../decisions/the-leader-among-unequal-tenants.md) but the larger steps, together with those that place a crowd in one wave and make wide routes cheaper. It also charges the leader for encoding configs, which "before" does not.

The limit is about 4 s a wave, or 40 s: a split, a placement, an outage of 1 s and a flip, as in the first waves.

| a late wave (the ninth) | s from its start | what holds it |
|---|---|---|
| half acknowledged; all | 7; 12 | The thread, which also returns the last wave's bystanders from their detours. |
| half live; 90%; the last | 35; 39; 47 | The thread. One claim of 209 switches gives nearly every tenant a detour, which takes 20 s. The last wait for switches whose twins were in that claim. |

| the leader's thread, first nine waves | share |
|---|---|
| configs: working them out, and encoding them | 23% |
| reports: hearing them, and taking them in | 16% |
| laying routes: ordering them, reading the answers, checking them and giving them tags | 16% |
| asking who needs routes | 7% |
| advancing generations | 6% |
| admission | 5% |
| following generations for writes | 4% |
| the rest, in pieces under 4% | 23% |

No function has 4% by itself.

## Edits, in the model

100 edits at five a second among all 600: a median of 24 to 32 s, and a p99 of 42 to 46 s, in two runs. The thread was 85% busy. Steps waited for workers for under 2 s in all.
An edit loaded one switch on average, and cost six to eight generations, on 280 to 440 nodes in all.

## What stands in the way

**A generation costs the leader about 1 ms for each of its nodes, and a loaded switch costs two generations of every deployment that crosses it.**

- The routes of all 600 have 18,765 nodes: a median of 23, and up to 515. To detour them all and bring them back takes over 30 s of the thread. A wave may have 9 s.
- The first four waves cost no detour, since they find switches that nothing crosses. Those are then used up: no spine or aggregation switch is empty after the seventh wave. What is left are racks' uplinks, each crossed by every tenant of its rack.
  A late wave needs 150 to 250 switches, and so meets nearly every tenant.
- An edit that needs a switch finds room only where 400 to 1,700 nodes' worth of routes cross. Five a second leave the thread 200 ms for each.
- The return cannot be put off until the next wave's detour, since a tenant whose rack's uplink was loaded has no backup there until it returns.

So the goals need a generation that costs only the nodes that change, or a leader of several threads. The first is a new protocol for the nodes. The second [was built, and lost](../decisions/owners-of-deployments.md).
