# An edit inside the outage

A switch takes 1 s to reprogram, and an edit of tables on `kestrel` took 2 s. `benchmarks.main_job` showed where the rest went, apart from the split.
Switches were ordered only after the acknowledgement, routes were sought only after the outage, many edits first waited for a detour, and upkeep made
more generations than the edits did. [The runs](../runs/the-main-job-with-overlap.md) have the full-size figures. **The target of 1.2 s is missed: the median is 1.64 s.**

## What each change gains by itself

These are from a model: the real reconciler, placer and router at 48f21c1a, on the instant nodes of `benchmarks/creep/cluster.py`, with `kestrel`'s
builds made beforehand. So there is no time for reading or splitting, and no better splits. 120 edits came 1 s apart, 69 of them of tables.
Each row is one run with one change turned off. The clock is processor time on a loaded machine, so 20 ms is noise.

| | median | slowest | generations for each edit | others' packets detoured, for each edit | hops at the end |
|---|---|---|---|---|---|
| all changes | 1.12 s | 1.28 s | 1.01 | 0 | 12.6 |
| without early routes | 1.18 s | 1.45 s | 1.03 | 13 | 12.6 |
| without loading first | 1.16 s | 1.33 s | 1.01 | 0 | 12.7 |
| without a budget for emptying switches and shortening routes | 1.14 s | 1.35 s | 2.32 | 10,300 | 12.7 |
| with the earlier prices | 1.24 s | 1.47 s | 2.66 | 0 | 12.5 |

The long poll, the check of a pipeline during its outage, and the budget for better splits were not measured alone. The first replaces a wait of 25 ms on average.

## The pool of uncrossed switches runs dry

The first guess was that a high price on crossed switches would be enough, since each edit frees as many switches as it takes. That was wrong.
An edit takes uncrossed switches, and about half of those that it frees are uplinks or transit switches, which stay crossed.
These are 300 edits in the same model, before early routes and loading first:

| price of a detour, in hops | a first version's price for an uncrossed switch | detours for emptying | p99 | generations | hops: first, last | uncrossed: first, last |
|---|---|---|---|---|---|---|
| 0.6 (before) | 0 | unlimited | 1.82 s | 4.73 | 10.9, 13.5 | 212, 80 |
| 0.6 | 0 | none | 1.67 s | 3.09 | 10.9, 13.6 | 210, 80 |
| 3 | 0 | none | 1.59 s | 1.56 | 11.0, 15.6 | 219, 14 |
| 8 | 0 | none | 1.63 s | 1.31 | 11.0, 16.8 | 220, 12 |
| 3 | 1 | budget | 1.63 s | 1.43 | 11.5, 15.2 | 342, 107 |
| **6** | **1** | **budget** | **1.41 s** | **1.23** | **11.6, 15.1** | **364, 85** |
| 6 | 2.5 | budget | 1.53 s | 1.41 | 15.1, 17.5 | 372, 98 |

So first versions go to switches that are crossed anyway, if that costs under a hop. The choice costs 1.6 hops after 300 edits, and leaves 209 switches with
only retired segments, against 34. It postpones the end of the pool, and does not prevent it. Moving spare copies back onto crossed switches in the background
would, and is not built. Small fabrics have no pool, and still take 4 to 7 generations for each edit.

## Slow switches

Each second of outage beyond the quickest model's costs an edit 40 hops, up to 60. In the model, with 240 switches of which 30% take 25 s, 7 of 12 first versions took 25 s
without that price, and none with it. But their copies then fill 160 of the 168 quick switches, and 19 of the next 32 edits of tables took over 20 s (15 without the price).
A limit of 400 hops did not help (16). Those edits would have to replace their own copies in turns, which the placer does only where nothing else fits. With 20% slow switches, none took over 1.5 s.

## Choices

- **A loading switch takes no write.** To load banks and bind links during the outage would save perhaps 20 ms, and make the emulator kinder. Its neighbours wait for its `bind` instead.
- **A switch with no open routes checks its pipeline during the outage.** It has the whole pipeline before it goes down, stays down for the whole time, and now loses its old pipeline even if it rejects the new one.
- **Loading first needs no lease.** A switch that was loaded for a refused edit holds retired segments, which the planner already knows how to treat.
- **First versions get neither early routes nor loading first.** Their split takes seconds, so they would gain little. With both, several fault tests that begin with a first version
  drew other random timings, and failed. Those tests also fail without these changes, on one or two of four other seeds, and that is still open. In one, the standby and the arbiter are both killed,
  and a packet sent 0.1 s later is dropped at the recovery. That is inside the promised second, and the test allows none.

## What went wrong

- A price on busy switches, in a fabric with no pool, sent an edit to switches that could not be drained beside another tenant's flood. It now applies only with a pool.
- The budget was first charged when switches were chosen. A claim that waited for its routes had then spent it, and was never made.
- The forecast first learnt from a deployment's first version. After 60 at once it foretold 1.5 to 3.9 times the true wait. From edits alone it gave 0.88 to 0.97.
- Early routes changed the timing of a fault test, and showed a race. After a pause, a standby with the arbiter's vote and the owner got their base together. Both began to run, and the owner then dropped its 20 held packets. The standby now waits for an owner that is starting.

## The roofline of what is left

Medians of 180 edits of tables on `kestrel`, in ms. The floors are estimates, from a save of 5 to 9 ms, a round trip to a node of about 5 ms, and the processor time of the work that cannot wait.

| phase | now | floor | what lies between |
|---|---|---|---|
| read | 62 | 5 | 0.8 MB goes to a worker and back. Not profiled. |
| split | 313 | 50 | The whole program is lowered again. Entries and trial loads could follow the order to the switches. |
| place | 79 | 15 | Only the hosts are needed for the order. Routes and backups could follow it. |
| outage | 1,000 | 1,000 | |
| install | 84 | 35 | This includes the order's save and its way to the switch, before the outage. After it: a write, a bank, binding and a report. |
| flip | 35 | 20 | A save and a round trip. |
| the rest of the client's wait | about 65 | 10 | The upload, the last save and the answer. Medians do not add up exactly. |
| all | 1,640 | 1,135 | |
