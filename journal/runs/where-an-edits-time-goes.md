# Where an edit's time goes

The first version that did the main job is commit `b85342e`. It passed
`check_live.py SMALL edits burst drain:random drain:busiest blackout` with 0 faults, a p99 of 0.78 s from submit
to live, and at most 3 bytes added. `benchmarks/main_job.py` came later, so both versions are timed from outside.

## First against later

`check_live.py KESTREL edits burst drain:random --edits 30 --gap 1.5`, in turn, three times each, on an idle machine
of 32 cores. All six runs had 0 faults. Medians, with ranges:

| | b85342e | f032e9b | ratio |
|---|---|---|---|
| an edit, median | 3.74 s (3.48 to 3.80) | 2.12 s (1.93 to 2.16) | 0.57 |
| the slowest of 30 | 7.44 s (7.11 to 8.04) | 3.71 s (3.65 to 3.86) | 0.50 |
| 60 first deployments | 34.8 s (33.7 to 35.2) | 14.1 s (13.9 to 14.9) | 0.40 |
| a burst of 60 edits | 48.7 s (48.0 to 53.9) | 13.2 s (12.8 to 14.1) | 0.27 |
| draining 80 switches | 21.6 s (19.5 to 21.6) | 7.7 s (7.6 to 7.8) | 0.36 |
| worst bytes added | 8 | 6 | |

The same comparison for the final code is in [results.md](../../docs/reference/results.md). Its burst is about as fast, and its
drain and slowest edit are slower. The work between was on failures and on what creeps: see the last section.

## The parts of one edit

Medians from the leader's log, for edits of tables on `kestrel`. The first column is 11 edits on a shared
machine, so it overstates the gain. The second is 176 edits with the machine nearly to itself.

| from, to | b85342e | d2f3f37 |
|---|---|---|
| acknowledged, to the last switch proved empty | 1.26 s | 0.53 s |
| to the flip, of which 1 s is the switch's own reprogramming | 2.08 s | 1.37 s |
| to live | 0.33 s | 0.17 s |
| acknowledged to live, in all | 3.76 s | 2.08 s |
| the same for an edit of entries | 0.84 s | 0.43 s |

Before the acknowledgement come the split, 0.1 to 0.8 s of processor time from the last one, and about 0.1 s of
placement.

I expected the search to dominate, and it never did: most edits keep all but one segment. What the first version
lost was the leader's own time, in sums, pickling and long steps ([planning-rollouts.md](../decisions/planning-rollouts.md)).
Little of what is left is ours to take from a single edit. Under a burst, a drain or many failures the limit is
still that one process routes every tenant in turn, at up to 70 ms each when many switches are out. Routing in the
solver processes, with a gate for capacity, was the next design to try: see
[repairing-in-time.md](../decisions/repairing-in-time.md).

## The second that later work cost

`check_live.py KESTREL edits --edits 30 --gap 1.5`, in turn, held to 18 cores of a shared machine. That is too few, so
all times are longer than above. Phases are means over the 18 edits of tables, from the timeline, in seconds.

| | slowest | mean | to acknowledged | to the last switch empty | reprogramming | to the flip | to seen live |
|---|---|---|---|---|---|---|---|
| f032e9b | 5.42, 4.56 | 3.88, 3.28 | 0.99, 0.83 | 0.75, 0.65 | 1.37, 1.25 | 0.35, 0.25 | 0.43, 0.31 |
| 8f0c59a | 6.66, 6.57 | 5.24, 4.74 | 1.23, 1.09 | 1.18, 1.04 | 1.56, 1.47 | 0.61, 0.56 | 0.66, 0.59 |

**It is a true regression, and I found no single cause.** Every phase is longer, even the split and the switch's own
reprogramming, so the work seems to wait for cores. In one profiled run of each (the second of its row), the nodes took
12.8 cores against 11.4, and the leader's event loop had twice the samples. With `--pps 1000` the means were much closer:
2.96 s at c04ba0e and 2.71 s at f032e9b, one run each. The nodes' profile is flat. The largest part that I know to be new
is the look for drops every half second, at 0.24 cores, which a promise needs.

Wrong guesses:

- *Littered switches bring more detours.* An edit of tables reprogrammed 3.1 switches against 3.1 to 3.3, and detoured 0.06
  to 0.39 tenants against 0.22 to 0.28. Thirty edits leave little litter, so this says nothing of a day's.
- *Routing in workers costs more than it saves, for a few deployments.* A step that routed three took 159 ms with them and
  143 ms without, and one that routed four 152 and 163 ms. They stay.
- *The nodes' early collections.* All nodes together spent 0.02 cores on them.
- *A flip waits behind its own deployment's return from a detour.* That was so in 2 of 36 edits. I left it.

A trace of the leader's steps showed three wastes. None of them is new, and all are now mended:

- The solvers spent 0.13 s of a split's 0.49 s in Python's collector. With higher thresholds it is 0.03 s.
- After a slow step the planner paused for as long again, to let requests gather, even if only one waited. That held up
  a commit by 0.3 s in the slowest edit. It now pauses only for two or more.
- Every step searched each generation's nodes for cut links and parked packets, nearly a quarter of an idle step's profile.
  One pass over the reports now names the generations that have any.

The same command with `burst` and `--pps 1000`, in turn, two runs each, all with 0 faults and 6 bytes at worst:

| | slowest | mean | to acknowledged | burst of 60 |
|---|---|---|---|---|
| 2c0f83d | 5.38, 6.18 | 3.60, 3.68 | 0.99, 0.93 | 22.7, 22.0 |
| with the three | 5.05, 5.46 | 3.30, 3.35 | 0.82, 0.76 | 21.1, 19.4 |

So about 0.3 s is back. The slowest edit varies by more than that between runs, and I did not time the three apart.
A last pair, without the burst, had means of 3.26 s for 3d17f9a and 3.63 s for c04ba0e, and slowest edits of 4.41 and 5.75 s.
Half an hour earlier c04ba0e had a mean of 2.96 s. So the shared machine drifts by more than the gain, and only runs made
in turn can be compared.

[Later fixes](../decisions/a-starved-control-plane.md) lowered the p99 of 100 edits further. The slowest of 30 still varies, from 3.1 to 5.8 s.
