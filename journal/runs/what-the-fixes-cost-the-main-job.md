# What the fixes cost the main job

0.5.0 (25fefe84) and 0689399e ran in turn, three times each, on a quiet machine of 32 cores. An outside check deployed `kestrel` (seed 4417) on etcd,
made 50 edits about 1 s apart and then 60 at once, and drained the busiest switches, under 3,000 packets a second. It found no fault in any run. Its times include polls of 0.1 s.

| | 0.5.0 | 0689399e |
|---|---|---|
| an edit: median | 1.37, 1.35, 1.30 s | 1.37, 1.36, 1.37 s |
| an edit: slowest | 1.96, 1.85, 1.70 s | 1.65, 1.72, 1.81 s |
| 60 edits at once: slowest | 7.8, 6.5, 6.3 s | 7.1, 7.7, 7.8 s |
| 60 first deployments | 17.6, 13.6, 13.4 s | 13.0, 13.6, 13.5 s |
| processor time of the run | 1,554, 1,216, 1,221 s | 1,291, 1,294, 1,277 s |

The host was busy in the first run of 0.5.0. Without that run, one edit takes about as long as before, 60 at once take about a fifth longer, and the cluster uses 6% more processor time.
