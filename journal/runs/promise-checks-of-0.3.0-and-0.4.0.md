# The promise check on 0.3.0 and 0.4.0

[docs/promise-check.md](../../benchmarks/promises/README.md) describes the check.

## Results of 0.4.0

These are all the runs of the last commits that were checked, on `examples` with 43 nodes. Each was made once, on four or five cores of a shared machine with 32, whose load was 20 to 75.
[The journal](a-wider-promise-check.md#runs-of-b8feb91b-to-b8e55513) has the earlier ones, among them those of b8feb91b and 1ea91db3. Some broke promises that held here, and runs this short cannot show that those are mended.

| run | `python -m benchmarks.promises examples RECORD --pps 1000` | code | acknowledgements | writes | packets | checks that failed |
|---|---|---|---|---|---|---|
| A | `--machines --minutes 4 --seed 674320` | fea02c09 | 211 | 593 | 357,000 | **8** |
| B | `--minutes 4 --seed 380266` | cf007866 | 445 | 1,967 | 800,000 | **4** |
| C | `--machines --minutes 4 --seed 978587` | b88c7250 | 211 | 759 | 355,000 | **4** |
| D | `--minutes 4 --seed 702641` | b88c7250 | 452 | 2,386 | 708,000 | **3** |
| E | `--machines --minutes 4 --seed 293686` | 481996ba | 235 | 854 | 338,000 | **6** |
| F | `--phases switches together returning stops --minutes 3 --seed 855638` | 481996ba | 170 | 740 | 280,000 | **3** |

In none was an acknowledgement or an answered write of entries lost, a register wrong without a reported crash, a packet mixed or duplicated, a drop uncounted in the end, or a limit passed.

**What did not hold.**

| promise | check | runs | what was seen |
|---|---|---|---|
| P28 | `full_frames_pass` | F | Five frames were lost, and counted, that were sent 0.1 s after a switch was paused. The check did not take it for one of their own, and may blame wrongly. |
| P39 | `several_failures_cost_a_second` | A, E | **108 and 146 packets that had a path were lost**, as two cuts of each run ended. |
| P41 | `woken_nodes_carry` | A, C, E, F | Packets were held up for up to 5.9 s after healings, and for 16 s when a rack's switches woke with no leader. |
| P42 | `drops_have_true_reasons` | A, E | After those cuts, `no_path` was too high by up to 94. |
| P44, P110 | `counts_keep_up`, `counts_are_shown` | A, C, E | Counts were up to 20 s behind in cuts. One reading in C was 5.4 s behind and did not say so. In A none were shown for up to 10 s. |
| P49 | `flows_keep_order` | B | Two packets were overtaken, 1 s after a switch was paused and as a new leader began. |
| P66 | `writes_end` | A, B, C, E | Writes waited for up to 20 s in cuts, and once for 5.2 s without. |
| P72 | `primaries_hear_everything` | D | Ten digests were lost at a change of leader in an upgrade, while their deployment's switches were drained and reprogrammed. |
| P88 | `rollouts_end` | A | Under cuts, two versions took 63 and 72 s. |
| P90 | `leaders_are_replaced` | all | A successor took 1.0 to 1.7 s after a kill, 4.0 to 4.2 s after a pause, and 3.9 to 6.1 s after a cut. |
| P91 | `copies_return` | B, D | Copies took 38 to 50 s, three times. It reads the latest version, so a pause or a slow edit counts too. |

In all but A, an orchestrator, a switch or an endpoint logged [a traceback](../bugs/controllers/a-stream-that-ends-twice-logs-a-traceback.md), "Failed to handle cancellation", and went on.

**What has no record:** a soak (the last, of b8feb91b, missed P109) and `benchmarks.writes.faults`, which were not run on this code, and all that is [not checked here](../../benchmarks/promises/README.md#what-is-not-checked-here).

**Where the check is still looser than a promise:**

- A repair leaves no event, so overtaking as a node fails or returns is excused even if a repair's flip caused it (P49). In these runs that was up to 452 packets.
- A drop in a failure may pass as `switch_failure` whatever its reason (P42), and the books may be out by that much (P45).
- No counts need be shown until 15 s after a leader is due back (P44). A write has 5 s before it is said to wait (P66), and a rollout 58 s (P88).
- What is sent to a failed or cut-off endpoint, or to a stopped cluster, need not be counted.

It can also blame wrongly: a packet that is over 1 s on its way when a node fails is taken to have been lost with none failed. And it cannot tell a slow system from a full machine.

## Results of 0.3.0

These are of larger fabrics, with the check as it was then, and have not been repeated.

In no run was an acknowledgement or an answered write lost, a packet mixed or duplicated, a drop uncounted, or a limit or the budget passed.
At 2,000 packets a second, none was lost that had a path. But **only two of the ten runs at that rate passed every check**.
These are all the runs of that code, but for one later fix to the routes of recirculating packets. [The journal](what-the-promise-check-found.md#runs-117-on) has their seeds, and the earlier ones.

| run | result |
|---|---|
| five of 4 to 7 minutes on 8 cores: `medium` twice, tangled, `mixed`, `wan` | One held. In four, **7 to 42 packets were overtaken** for longer than is allowed. |
| `planted-clos`, whose links are half full | The same for 11 packets. **Its upgrade was blocked**, and a change back to smaller switches was refused. |
| `planted-wan` | **Much too slow.** Eight edits got no answer in 240 s, and four of them were applied after their clients had given up, which the check blames as unacknowledged versions. A rollout, a drain, a change of fabric and the upgrade did not end in time. |
| `medium` on five machines, through five power losses and four partitions, with a change of fabric, an upgrade and a rotation | **1,126 packets arrived up to 32 s late.** The rest held, over 682 acknowledgements, 3,834 writes and 1.4 million packets. |
| `kestrel` on 32 cores, beside 3 Mpps of other traffic, twice | The check's own deployments held. Of the other packets none was wrong or unexplained, but **1.9% and 1.0% were lost**. |
| two soaks of 30 minutes, `medium` on 8 cores | With node faults and drains, all held. With control faults and changes of fabric too, **packets were overtaken** as above, and copies once took 30.8 s. In all, 4,235 acknowledgements, 28,370 writes and 7.6 million packets. |
| `benchmarks.writes.faults` | Held, over 7,022 writes. |

**What did not hold:**

- **At 3 Mpps, the largest tenants lose packets that have a path.** With edits, drains and control faults, and no node failed, three tenants lost 2.5 million
  of 254 million, all counted as `link_overload`. The machine was short of cores, and the cause has not been traced further.
- **A flow's order returns late.** If all of a rack's switches wake with no leader, what was buffered is overtaken once a leader has laid routes: up to 15 s after they woke,
  where the check allows 10. [promises.md](../../docs/reference/promises.md) allows it. Where this was traced, no count repeated.
- **A rack that is cut off from the leader buffers until it is joined again.** The late packets were all sent to such racks, in a partition of 30 s. The check allows 25.
- **On links that are half full, the leader can still be overrun.** One version took 364 s to go live, 156 s of them with no fault. Changes of hardware there may be blocked.

### What grows

Medians of the first, the middle and the last fifth of each soak, at about an edit and 5 to 10 writes a second.

| | under one leader | with control faults too |
|---|---|---|
| orchestrators' memory, MB | 2,192, 2,306, **2,397** | they restart |
| switches' | 3,421, 3,346, 3,382 | 3,362, 3,751, 3,600 |
| endpoints' | 889, 893, 894 | 931, 953, 963 |
| tags | 2,301, 2,226, 2,328 | 2,268, 2,553, 2,354 |
| stages in use | 2,128, 2,004, 1,994 | 2,114, 2,090, 2,094 |
| the store's data, MB | 20, 21, 22 | 21, 27, 27 |
| its log, MB | 366, 550, 550 | 366, 611, 611 |

Tags, room and the store's log level off. The store's data, at that pace for each edit, would stay far below its 8 GB for years. **The orchestrators' memory had not levelled off.**
It rose by about 0.1 MB an edit, which would be 4 GB in a month of an edit a minute. Half an hour cannot tell that from caches that are still filling.
