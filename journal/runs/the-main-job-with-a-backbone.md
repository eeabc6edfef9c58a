# The main job, with a backbone

Single runs of `benchmarks.main_job` with etcd, on workloads of the outside generator. None was alternated with an older commit, and all include other work on the compiler, the leader and the nodes.

| load | commit, cores | edits of tables | median | p99; slowest | generations for each edit | worst bytes | packets |
|---|---|---|---|---|---|---|---|
| `crowd`, 200 edits 0.5 s apart, 600 packets a second | f00d81bb, 12 of a busy machine | 108 | 1.59 s | 2.50; 2.69 s | 2.49 | 3 | none lost or wrong |
| `crowd`, 160 edits, 2,000 packets a second | 27d420b8, 12 shared with the test suite | 85 | 3.03 s | 12.79 s | 1.96 | 3 | cut short before the count |
| `kestrel` with outages of 10 s, 40 edits 0.5 s apart | 3bf8817c, 32 of a busy host | 17 | 10.47 s | 10.78 s | 1.33 | 3 | none lost or wrong |

That `crowd` is the one that the prices were tuned on, and its pool outlasts 200 edits. 46 of the 108 waited for others' detours. Its first versions took 44 s, and the end of the run,
which includes the planned stop, 68 s. Placing took 104 ms at the median there, and 68 ms on `kestrel`, where every edit needed one wave.

A run of 600 edits on a new `crowd` gave no figures. It was ended after 560 s, on a host that kept its processors waiting for twice as long as they ran.
