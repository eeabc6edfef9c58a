# The main job with drafts, a backbone and a lighter leader

`python -m benchmarks.main_job WORKLOAD --store etcd` at 1d4a563f, on a quiet machine of 32 cores and 128 GB, at 2,000 packets a second.
The workloads are the outside generator's, at seeds 9201 to 9206, on which nothing was tuned. Each row is one run. No packet was lost or wrong in the four runs that ended.

| | edits of tables: count; median; p99 | of entries: median; p99 | worst bytes | hops: first, last | first versions |
|---|---|---|---|---|---|
| `kestrel`, 300 edits 1 s apart | 180; 1.37 s; 1.68 s | 0.39 s; 0.78 s | 3 | 11.9, 13.0 | 15.5 s |
| `crowd`, 400 edits 0.5 s apart | 232; 1.60 s; 2.65 s | 0.51 s; 1.65 s | 3 | 5.0, 5.2 | 40.4 s |
| `kestrel`, 600 edits 0.1 s apart | 352; 12.9 s; 29.2 s | 12.2 s; 27.9 s | 4 | 11.2, 15.9 | 12.0 s |
| `kestrel`, 60 at once | 35; 5.79 s; 5.94 s | 4.15 s; 4.98 s | 4 | 10.3, 11.7 | 11.1 s |
| `--tangled`, 60 edits 1 s apart | 39; 1.42 s; 1.81 s | 0.49 s; 0.65 s | 19 | 11.0 | 14.9 s |
| then 60 at once | 31; 6.15 s; 6.42 s | 5.24 s; 5.88 s | 19 | 12.5 | |

- **Above the outage**, an edit on `kestrel` spends 30 ms in reading, 158 in splitting, 56 in placing, 42 in installing and 26 in the flip. The slowest, of 1.87 s, had a split of 673 ms.
  No edit waited for a detour, but moves for shorter routes made it 2.08 generations an edit, and detoured 15,380 of others' packets for each.
- **Ten edits a second are more than the leader takes.** It was busy throughout, and managed about seven. The orchestrators spent 150 to 190 ms on each edit of that run and of the bursts.
- **A drain of 80** after the burst took 6.4 s, for all of which the leader was busy.
- **`crowd`**: the quiet tenants' p99 was 2.85 s, and 102 edits waited for others' detours. The planned stop had not ended after a minute or more, and was cut short by the run's time limit. So that run has no verdict on its packets.
- **`giant` ran out of memory** during its first deployments. 0.3.0 ran it in 98 GB. Which change took the rest was not traced.

## Fresh seeds of the simulator

Of `--registers` seeds 5,000,000 to 5,002,499 at 4b408f72, none forked a register, undid a write or reordered a flow. In 5000689, 5001459 and 5002018, packets beside one failure took
longer than the judge's 1.5 s. With that check left out, they all arrive. They were [traced later](../decisions/late-beside-one-failure.md).
