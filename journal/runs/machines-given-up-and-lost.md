# Machines that are given up, and lost

`unshare -n python -m benchmarks.promises examples RECORD --machines --phases given-up lost --minutes 0.3 --pps 200 --gap-s 6`, at 8dc654d7, with seed 827871.
One run, on three cores that two other clusters shared for its first half. **It does not pass.**

These held: `one_version_each`, `live_means_live`, `reachable_means_live`, `writes_are_live`, `writes_last`, `packets_meet_the_entries`, `drops_are_counted` and `registers_keep_count`.

| broken | what was seen |
|---|---|
| `edits_reach_what_they_can` | While a machine was cut off, one tenant waited 88 s for "its routes to be installed", until the cut healed. Another waited 73 s for two spines to drain. The leader committed only about every 6 s meanwhile. My guess is a repair that is laid and voided at each step. That guess was [wrong](../decisions/a-given-up-machine-returns.md). |
| `several_failures_cost_a_second`, `woken_nodes_carry` | After the given-up machine returned, 900 packets were lost over 6 s. The check allows 0.3 s, as for a pause. Its switches were drained until its supervisor reported, 3.1 s after the healing. |
| `buffering_ends` | Packets that were sent during the cut arrived up to 103 s late. |
| `drops_have_true_reasons`, `overestimates_have_a_cause` | `no_path` was up to 25 above what the check allows, just after the return. `switch_failure` rose by thousands then, and was also too high during the cut. |
| `changes_lose_nothing` | 29 packets, sent 1 to 3 s before the second machine was killed. |
| `counts_keep_up`, `counts_are_shown`, `writes_end` | Counts were up to 12.5 s behind. Three readings were up to 6 s behind, and did not say so. Writes waited up to 6.3 s. |

## After the fixes

The same command and seed at 57921243, on 18 cores that were nearly free. One packet with a path was lost, 0.07 s after the kill. Edits, writes, order and the reasons for drops now hold. **It still does not pass.**

| broken | what was seen |
|---|---|
| `woken_nodes_carry` | 60 packets waited up to 0.6 s after the return. |
| `buffering_ends` | Packets arrived up to 99 s late. |
| `overestimates_have_a_cause` | `switch_failure` was above the check's bound for four tenants: 969 against 494, for one. |
| `counts_keep_up`, `counts_are_shown` | One tenant's counts were up to 14.5 s behind, and said so. None were shown for up to 5.7 s. |
| `good_edits_pass` | Ten versions with a port on the silent machine were refused, since no flip could reach it. |

A run just before, on three shared cores, had also broken `flows_keep_order`, `writes_end`, `changes_lose_nothing`, `errands_lose_nothing` and `primaries_hear_everything`. Those were not traced.

The reordered packets there were the end of one backlog, which waited 16 s for routes after the return. The check allows 10 s for a repair.

## With sweeps that need evidence

At d0be89cf, on three cores, with stricter checks. Domains are now shared out by traffic, so the old seed cuts off other nodes than before. Seed 4107 ran `given-up` twice. **Neither passes.**

| broken | seed 827871 | seed 4107 | cause |
|---|---|---|---|
| `woken_nodes_carry` | 1.7 s | 3.4 s | A fenced machine needs new routes from the leader, where a paused one needs only its neighbours. |
| `counts_keep_up` | one reading, 5.7 s | one reading, 5.1 s | Drops were counted late, and the status said so. These two were not traced. |
| `overestimates_have_a_cause` | held | 1,592 against 662 | A rack and a copier fell silent together. The bounds for what each had not reported are added. |
| `several_failures_cost_a_second` | held | 52 packets | A deployment was deleted and made again during the cut, and lost its packets until its first routes. Most likely its rack took the VNI for the old one's. |

A run at 7a6aafcc, before the last change to sweeps, had also broken `writes_end`: a controller's write timed out 0.4 s before the word counted, and its client took 14 s to connect again.

## With a VNI that changes hands at the rack's first config

Seed 4107 again, at f1ec5558, once, on four cores. **It does not pass.**

| broken | what was seen |
|---|---|
| `several_failures_cost_a_second` | 9 packets of the deployment that was made again, where there had been 52. The last was sent about 0.5 s after the healing, and not 3.6 s. That fits [the time before the rack's first config](../decisions/a-given-up-machine-returns.md#a-vni-that-changed-hands-meanwhile). |
| `woken_nodes_carry` | 2.9 s |
| `overestimates_have_a_cause` | 1,158 against 640 |

The same seed at 420b0626 shared its cores with a second cluster, and packets waited up to 7.8 s after a return. Writes and counts were late, and it also broke `edits_reach_what_they_can`. A first version waited 69 s for one leaf to drain.
That drain began four times, and ended only once the machine was back. It was not traced.
