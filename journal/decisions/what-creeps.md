# What creeps over a day of edits

**The problem.** In an hour's soak the empty switches fell from 367 to 232, and were still falling. Hops and
segments seemed to creep too, and on small workloads bytes stood 9 to 19% above a split from scratch.

An hour is too slow to try anything, so `python -m benchmarks.creep` runs the real splitter, placer, gate and planner
over nodes that obey at once. Below are 1,800 edits of `kestrel`, back and forth through each program's versions, with
6 switches killed after every 60 edits and 80 drained after every 300. All rows have the same splits and one seed.

| | empty switches after 180, 360, 900, 1,800 edits | hops after 360, 1,800 | reprogrammings | detours |
|---|---|---|---|---|
| as it was | 286, 181, 132, 100 | 11.4, 11.8 | 3,844 | 554 |
| unused switches are emptied | 340, 282, 258, 243 | 11.4, 11.8 | 5,301 | 555 |
| an empty switch costs 0.6 hops more than a littered one | 379, 308, 272, 253 | 11.4, 11.9 | 3,961 | 553 |
| both | 379, 334, 305, 289 | 11.4, 12.1 | 4,257 | 578 |
| **both, and copies move to shorten routes** | 374, 331, 299, 294 | 11.1, 10.9 | 4,582 | 680 |

At first 496 switches are empty and a deployment takes 9.4 hops. A switch is *littered* if it holds only retired
segments. Hosts stay between 704 and 729 in every row.

## Retired segments

They never took room: placement counts only what is wanted, and a reprogramming drops the rest. But nothing made
an edit prefer a littered switch to the empty one beside it, so edits wandered over the whole fabric. A small price
ends that, and clears litter with reprogrammings that were due anyway. A price of 1.5 left a few more switches empty,
but after 720 edits it had cost a hop and 40% more detours.

What drains and deletions leave behind is emptied by the planner (`rollout/steps/tidying.py`). I had meant to do that
in quiet moments. But then an edit of entries, or a refusal, could arrive and be seen with a reprogramming. So it
happens only beside somebody's wave, two switches at most. The newest twelve are left for an undo.

### Littered switches that routes cross

At first I left these alone, and they were nine in ten of the rest. Emptying one detours a tenant, to free nothing that
placement could not have had, and their number is bounded by the routes. **That was too slow a bound.** It took about
1,000 edits to reach, by when a fifth of what the switches reported as used was retired. Two soaks of an hour showed
room still rising, and an operator could not have told that from a leak.

These are 1,080 edits of `kestrel` of seed 34671, with no background search. All rows have the same splits, which need
34,024 tables and 136 arrays, and all began with 758 reprogrammings. One run each.

| | littered after 120, 360, 1,080 edits | tables, arrays held | hops | reprogrammings | detours |
|---|---|---|---|---|---|
| only uncrossed ones are emptied, in calm | 85, 139, 171 | not counted | 11.3 | 2,940 | 460 |
| the same, but they are chosen when the wave is claimed | 73, 118, 131 | 40,868; 171 | 11.0 | 3,124 | 486 |
| that, and an empty switch's price rises with the litter (be25557) | 60, 78, 80 | 38,385; 159 | 11.7 | 3,096 | 757 |
| crossed ones are emptied too, above 8% of the switches that hold anything | 66, 65, 66 | 37,599; 154 | 11.2 | 3,507 | 637 |
| above 4% | 31, 32, 32 | 35,975; 144 | 11.4 | 3,572 | 749 |
| **above 4%, with the two changes below** | 32, 31, 34 | 36,140; 146 | 11.4 | 3,665 | 816 |
| above 4%, and an empty switch costs 1.0 | 32, 31, 34 | 36,113; 145 | 11.6 | 3,539 | 788 |
| all but the newest twelve | 14, 13, 15 | 35,282; 144 | 11.4 | 3,639 | 909 |

I expected the price to win, since it reprograms nothing more. But it causes as many detours, puts them before the edit's
own reprogramming, lengthens routes, and still leaves more than twice the litter. So a littered switch now leaves by the
same claim as any other, which also removed a move from the state machine. Those that disturb the fewest tenants go first.
At 4%, the litter is level after 60 edits.

**The model was too calm.** On a real cluster under the soak's faults, 62 switches were littered after 15 minutes, and table slots
had gone from 52,000 to 58,600. Any failure or drain anywhere stopped tidying for 10 s, and on 1,200 switches there nearly always
was one. Now only a deployment that is itself on a detour is spared, unless over 1% of the fabric is in trouble. And a wave
takes up to six when many have gathered. Table slots then stayed near 55,000 from the third minute to the eighth, where that trial ended.

**It costs** 0.7 reprogrammings and 0.3 detours more for each edit. With `check_live.py edits --edits 100 --gap 1`, before and
after 9fd7d33 in turn, the median edit took 2.26 to 2.40 s and then 2.43 to 2.60 s. The p99 was 3.88 to 4.40 s and then 3.86 to 4.20 s.
The routes around the tidied switches were laid in the very step that ordered the edit's own reprogramming. Since 2136cee
they join a step later, once the wave is loading.

So a tidied switch may return a little after the edit that it joined is live. Retired segments that
share a switch with wanted ones still stay until its next reprogramming. They are small: about 50 after 1,080 edits.

## Hops

An edit keeps off the switches that carry traffic, so each one bends the chain a little. Now every 10 s one resting
deployment is placed *loosely*, and its copies move if that saves 15% and 1.5 hops. That happened 85 times.

My first try gained in 2 of 189 looks, and in 6 of 228 with cheap crossings, so I took the longer routes for the price
of a fuller fabric. They were not. An idle switch costs 2 to 3 hops there, and a move paid that although it frees
a switch for the one that it takes. With a tenth of that price, moves saved up to 6 hops, most with 1 to 3 copies.

## Segments and bytes

With the background search running, neither creeps on `kestrel`: segments stay 2 to 6% above a split from scratch, and
bytes at or below it. So the thresholds for a rollout stay. But reading showed three ways in which the search did
not get to run (706d3be):

- It always took the deployment with the most bytes, so under steady edits the others never had a turn. Now it is bytes
  times the wait.
- If an edit of entries arrived during a search, the gain was thrown away and the split was marked as tried.
- Each split got one seed. Of 14 split programs of `wan` and `mixed`, a second search saved two bytes on one and
  two segments on another. A split now gets three, the later ones only while no other search runs.

`benchmarks/main_job.py WORKLOAD --edits 60 --settle 300`, one run each, at a load above 100:

| bytes in all | right after the edits | 300 s later | from scratch | |
|---|---|---|---|---|
| `wan` | 48 | 46 | 45 | 1.02 |
| `mixed` | 82 | 73 | 71 | 1.03 |

So the target of 1.05 is met after some minutes of rest, and not right after a burst of edits. I did not run the old
search with as long a rest, so part of the gain may be the rest alone.

## The main job

`benchmarks/main_job.py kestrel --edits 200 --gap 1`, once, at a load of 27 to 124: p99 was 3.72 s for all edits and
3.82 s for those of tables, against 4.39 s in an earlier run of 300. The worst bytes were 6. Five switches were emptied.
On `medium`, with 48 edits and both versions running side by side once, the slowest took 2.91 s before and 3.17 s after.

## A drain that never ended

The test for shorter routes drained a whole pod, and hung. The copies moved out of the pod while the pod's ways out
were granted, so the new copies could never take over, and the rack's last switch waited for them for ever. It is now
reported as blocked (09226c5).

## The rules in detail

A retired segment takes no room, but stays until its switch is next reprogrammed. So a switch that holds only such
segments is a little cheaper than an empty one. Beyond the newest twelve, the planner empties two beside each wave that
has begun to load a new release, and up to 0.5% of the fabric when many have gathered. It never starts that at rest, nor while over 1% of the
switches are being drained or failed in the last 10 s. A switch that routes cross is drained first, like any other. That
is done only while such switches are over 4% of those that hold anything, and not to a deployment that is on a detour or rolling out.
A drain that names such a switch, or a copy that must have it, waits for that reprogramming.

Edits and repairs lengthen routes, and use up the pool. So every 2.5 s, one deployment that has rested for 20 s is placed afresh on trial (`loosely`), most often one with much traffic on long routes.
Its copies move, by an ordinary rollout, if that saves 15% and 1.5 hops. While the pool has under a quarter of all switches, each switch that the move frees counts as 0.8 hops.
This waits while a switch is under maintenance, and on a fabric with no backbone while any is being reprogrammed.
A better split is applied in the same way. [The journal](what-creeps.md) has the figures.

All this work has **budgets**, counted in the generations that its detours take: two a second for better splits, one a second for shorter routes, and one in 10 s
for emptying switches. Better splits and shorter routes also stand back while four edits are on their way, or packets are being shed. Above 300,000 packets a second, those two get a quarter of their budgets and searchers.

## Details that placement.md leaves out

These hold as of 0.7.0.

### Over many edits

- So the leader tidies in the background, by ordinary rollouts.
  It empties switches that hold only retired segments, applies better splits, and moves a resting deployment if that saves 15% of its hops.
  This work has budgets, such as one generation a second for shorter routes, and stands back for edits and under load. [The journal](what-creeps.md) has the figures.
