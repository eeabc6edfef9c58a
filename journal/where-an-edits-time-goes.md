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

The same comparison for the final code is in [results.md](../docs/results.md). Its burst and drain are as fast, and its
slowest edit slower, at 4.25 to 4.95 s. The work between was on failures and on what creeps, and I did not find which part
costs that.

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
lost was the leader's own time, in sums, pickling and long steps ([planning-rollouts.md](planning-rollouts.md)).
Little of what is left is ours to take from a single edit. Under a burst, a drain or many failures the limit is
still that one process routes every tenant in turn, at up to 70 ms each when many switches are out. Routing in the
solver processes, with a gate for capacity, was the next design to try: see
[repairing-in-time.md](repairing-in-time.md).
