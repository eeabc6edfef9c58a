# The main job, with an edit's work inside the outage

`benchmarks.main_job` with etcd and 2,000 checked packets a second, on an otherwise idle machine of 32 AMD EPYC cores. `kestrel` is from the outside generator,
at seeds that nothing was tuned on. No run lost a packet or delivered a wrong one. Times are of edits of tables unless stated.

## Before and after

40 edits 1 s apart (22 of tables), just after the first deployments. The two commits took turns, three times each.

| | fc4cc9df | 48f21c1a |
|---|---|---|
| median | 1.97, 2.07, 1.98 s | 1.69, 1.66, 1.69 s |
| slowest | 2.82, 2.70, 2.82 s | 2.38, 2.01, 1.86 s |
| entries alone: median | 0.63, 0.58, 0.52 s | 0.56, 0.53, 0.52 s |
| generations for each edit, upkeep included | 2.67, 2.92, 2.54 | 1.33, 1.21, 1.49 |
| others' packets detoured for each edit, by demand | 0, 0, 2,948 | 0, 0, 0 |
| hops at first | 10.9, 10.7, 10.8 | 11.5, 11.4, 11.4 |
| hops at the end | 11.4, 11.2, 11.9 | 12.1, 12.0, 13.3 |
| bytes: worst of any edit; sum at the end | 5; 180 | 5; 180 |

## Single runs at 9aaf0d02

| load | edits of tables | median | p99, or slowest | entries: median | refusals: median | worst bytes of an edit | generations for each edit | hops: first, last |
|---|---|---|---|---|---|---|---|---|
| `kestrel`, 300 edits | 180 | 1.64 s | 2.31 s | 0.50 s | 0.15 s | 3 | 1.47 | 11.3, 14.2 |
| tangled, 45 edits | 27 | 1.75 s | 2.68 s | 0.58 s | 0.18 s | 15 | 2.02 | 10.6, 11.1 |
| 128 switches that take 10 s, 14 edits 1.5 s apart | 6 | 11.12 s | 16.39 s | 0.40 s | 0.09 s | 5 | 4.93 | 6.2, 6.1 |
| 128 switches, of which a fifth take 25 s, 14 edits | 5 | 1.75 s | 2.10 s | 0.42 s | 0.09 s | 7 | 4.07 | 7.3, 8.0 |

After the 300 edits the bytes summed to 178, as from scratch, and no program was above its own. Three forecasts were 0.88 to 0.97 of the true wait.
The split took 313 ms at the median and 709 ms at p99, and with tangled programs 501 and 1,396 ms. Tangled programs added up to 21 bytes at first, and 17 at the end.
With outages of 10 s, the slowest edit waited for a second wave. Chains were not run, since the machine had no p4c.

`check_live.py kestrel edits burst drain:random --edits 20 --gap 1` found no fault in 158,128 packets. Its edits, of both kinds together, took 1.43 s at the median
and 2.37 s at most. 60 at once took 9.4 s, draining 80 switches 8.9 s, and the first deployments 14.8 s.
