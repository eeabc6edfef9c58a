# The leader keeps running sums, and orders its routes

## The problem

With 600 small tenants, two edits a second had a p99 of 57 s. The leader's work for an edit grew with the number of deployments, and a step that waited for a worker blocked every commit.

`benchmarks.creep.scale` was written to see that cheaply: the real reconciler, placers and routers, on nodes that obey at once. In its first profile a third of the workers' time was
`Sum.get`, which asked every deployment about every link. A fifth of the leader's was `charges_of`. Each route job also carried all 600 deployments' charges.

## Options

| | | outcome |
|---|---|---|
| A | Evaluate each deployment in a process of its own, on a snapshot, and merge the plans in one applier. | Not built. Every rule of the planner would need a second form that checks a stale decision, and those rules are where the bugs have been. |
| B | Keep one planner. Let it *order* slow results, and decide again from scratch when they come. Only the result is checked for staleness, never a decision. | **Chosen.** `route_orders.py` has about 120 lines. |
| C | A hand-written running total for each question. | Not built: there were some forty walks. |
| D | A table remembers its writes, and two combinators, `mapped` and `inverted`, derive any index from the differences. | **Chosen.** Trial states and workers' mirrors work too, since any two versions can be compared. |

## What each change gained

One run each, on a machine at a load of 50 to 100, so processor times are about half as high again as on a quiet one. Splitting, HTTP, entries and nodes cost nothing here, and a switch takes 1 s.
Each cell has the median and the slowest of 60 edits.

| seconds | 600 small tenants, 2 edits a second | the same, 60 at once | 5,016 switches and 240 programs, 2 a second | the same, 60 at once |
|---|---|---|---|---|
| before (282e9a48) | 4.72, 8.13 | 17.2, 19.9 | 2.00, 3.37 | 7.0, 8.0 |
| D, and routers get only changed charges (7d1b0091) | 1.65, 2.15 | 7.4, 7.9 | 1.33, 1.83 | 4.3, 5.1 |
| and B, and ticks that look at 64 settled deployments in turn (fc4cc9df) | 1.46, 1.88 | 7.8, 8.6 | 1.33, 1.76 | 4.0, 4.5 |

So **the small change gained far more than the redesign.** With 60 programs neither gained anything that one run could show: the median stayed at 1.23 s.
B makes more steps and saves, and the leader's time for such an edit rose from 112 to 128 ms. What it buys is that one slow search holds up nobody else.

The first row ran its workers in the leader's process. With running sums that made first deployments look *slower* (50 s for 41), because leader and mirrors shared one set of sums
and rebuilt it at each switch. With a process for each worker it is 26 s.

## Wrong guesses

- **"Detours that moved only backups come home too soon."** An edit among 600 tenants made 16 generations. Keeping such detours for two minutes changed nothing: there were none.
  Counting by cause showed that a detour round a rack's switch is *flawed*, so it missed everything that was away, and was renewed whenever any other tenant's switch came back.
  Of 346 renewals, 208 gave the same warnings again. `_is_only_passing_by` ends most of those: among 200 tenants, route jobs for an edit fell from 15 to 20, in two runs, to 11.
- **"Stale routes are as good as routes laid a moment earlier."** Not if they are flawed. A wave that was halved reused routes which had no standby, and left a register on one holder. Three scenarios caught it.
- **"A derived table is a pure function of its source."** Its contents are, but not its order. Switches were claimed in that order, so a seed no longer replayed.
- **Waves as connected groups of switches** grew while their detours were ordered, and had them ordered again. A wave now stays as it was ordered. That did not lower the 10 to 14 route jobs for each edit of a burst.

## Edits faster than switches reprogram

Each edit overtook the last. At one every 0.4 s, none of 40 was live until the stream ended, after 16.8 s. Always waiting for the last flip would queue edits without bound, and let a bad version go live that a quick fix could have stopped.
With a gap *g*, overtaking costs the earlier edit *g*, and waiting costs the later a wave less *g*. So an edit waits only after half a wave (`overtaking.py`).
The same 40 then had a median of 1.5 s, and the slowest took 2.3 s.

## What is left

The leader still spends 50 to 130 ms on an edit at 60 programs, against a target of 20. No walk dominates: a third is configs and reports for about 35 nodes, and an eighth the gate, which runs twice.
The rules about who gives way are not yet one queue. A deployment with 160 ports has 10,000 route entries, and its edit takes 5.6 s.

## Tests that passed by luck

Five more scenarios failed on B. The simulator draws all its delays from one stream, so one more save reorders everything after it. Under 16 other seeds, four of them failed 3 to 6 times on the old code.
Three demanded more than is promised, and now excuse exactly the packet that is inside at the fault. One showed a real loss, when a rack wakes before its switches. The fifth, steady failures, was mended by letting flips go on beside repairs.

The leader that takes a flip for proof of an empty switch is now caught by a hand-built queue. Nothing checks any more that the random worlds can expose it.
