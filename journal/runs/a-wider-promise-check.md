# A wider promise check

Reviews of 6951e5d found about 150 bugs, and the [recorded check](../../benchmarks/promises/README.md) had seen few of them. It never stopped the cluster,
undid an edit, read a register, sent a full frame, spoke P4Runtime, or let a fault last. It now does, and [the list of promises](../../benchmarks/promises/promise-list.md)
says what it still lacks. It was extended and run independently of the system's code.

## Excuses that went, and those that came

| went | |
|---|---|
| A restarting rack's losses | They were excused for 10 s, uncounted. The target `racks_restart_briefly` is now the promise `upgrades_lose_nothing`. |
| One failure lifted the bound on `switch_failure` for a whole run | It now lifts it by the packets of its own time. |
| `drops_are_counted` skipped deleted deployments | Their last reading is judged. |
| Any fault stopped the clock of `rollouts_end` | The faults of `lasting` do not. |
| The simulator excused a drop at a port that was never laid | Removed. |

Each new kind of fault needed a rule. These excuse nothing in a run that has only the older phases.

| came | why |
|---|---|
| What is sent to a stopped cluster, until 10 s after its start | Nothing can carry it. The 10 s are those of any node that comes back empty. |
| An edit may be refused as `no_path` while a drain has cut its rack off | Added after run 138. The refusal is true, and changes nothing. |
| A cut may raise `switch_failure`, as a failure may | Added after run 139. The interfaces allow that count to be too high. |
| Drops are timed from the healing while some nodes are cut off from every controller | Added after run 139. Nobody can hear their counts. The rule is wider than it need be, since it covers the other nodes too. |

Still excused: the wait of a buffered packet has no bound while there is no leader. The simulator's `paths.py` takes every node for long silent.
And the check runs only on etcd, so it does not see a paused leader hold SQLite's lock.

## Runs

These are all of them. Each had three cores, which 1,000 packets a second kept about three quarters busy, on a machine with other work. The 99th
percentile of a packet's delay was 3 to 16 s in the runs with faults at that rate. The workload is `examples` unless another is named.

| run | code | phases | seed | packets | result |
|---|---|---|---|---|---|
| 136 | 6951e5d, with the check as it was | the seven older | 726732 | 491,823 | Held. Racks lost up to 1.5 s in the upgrade. |
| 137 | 6951e5d | `calm` | 141584 | 62,281 | Known bugs: an undo empties a register, an undo revives a deployment, a repeated deletion takes its successor, a grown packet gets no ICMP. |
| 138 | 6951e5d | all but `power` | 729026 | 607,644 | The same. The upgrade lost 2,193 packets, and 1,478 more were lost after stops. |
| 139 | 74726a8 | `--machines` | 52820 | 285,954 | **P**, no ICMP, and the two breaches that the last two rules above now excuse |
| 140 | 17f2112 | all but `power` | 869921 | 639,675 | The upgrade lost 1,348 packets, many uncounted. No ICMP. |
| 141 | bc4bd48, `small` of seed 4712 | `together`, `stops`, `leader`, `refits`, `returning`, `lasting` | 748315 | 448,995 | **Q**, **R**, **S**, **T** (113 packets). Copies took up to 40 s. |
| 142 | 10062ab | `power`, `together`, `stops`, `operations` | 549575 | 365,123 | **Q**, **S**, **T** (1), **U**. Copies once took 32 s. The upgrade lost nothing. |
| 143 | f4f7543 | `--machines` | 317018 | 353,183 | **P**, **Q**, **V**, **W**, **X** |
| 144 | 165d04c, 300 packets a second | `leader`, `control`, `nodes` | 650369 | 74,703 | **Q** |
| 145 | ca0edaf | `benchmarks.writes.faults` | | 397,085 | Held. |
| 146 | a7ea1e9 | all | 716722 | 649,690 | **Q**, **U**. Copies once took 39 s. |
| 147 | 95a7030, 300 packets a second | `calm` | 612377 | 24,146 | **Q** |

| | promise | what was found |
|---|---|---|
| P | P41 | Packets were dropped as `no_path` that were sent 1.0 to 1.1 s after a silent cut had healed: 5, and then 23. The second time the controllers took 2 to 3.5 s to reach the nodes again, and the leader laid stranded routes meanwhile. |
| Q | P28 | The ICMP for a packet that its program had grown went to another packet, whose payload ended in the same zeros. In run 141, 84 of 117 grown frames got nothing, and 44 frames that arrived were answered, some ten times. |
| R | P77, P42 | After a stop, a deployment with a port at a drained rack carried nothing for 21 s, until that drain was ended. The losses were not counted. |
| S | P55, P49 | As a port opened after a start, packets overtook those of their flow that the endpoint had kept. |
| T | P39 | Packets were lost that had been sent 1.0 to 2.2 s before switches failed. In run 141 their neighbours took 2 s to arrive, so they were probably still inside those switches. Not traced further. |
| U | P5 | A repeated key got `discarded_writes` 0, where its first answer had 6. |
| V | P55, P56 | 4 s after a cut had healed, with owner and standby alive, a flow counted from 291 to 300, and then from 291 again. The only loss that was reported came before those writes. |
| W | P65 | An undo filled a table from the document of a much older version, with rows that the restored version had never had. |
| X | P44 | While a machine was cut off from the other nodes, and not from the control plane, drops were counted 8.2 s late. |

R and S were mended before run 146, which showed neither. U and W were mended after it, and run 147 is too short to confirm that. The cuts have
not been run since 143.

## The lies

A lie that takes faults out of a record makes other breaches too, and the doctor took any of them for a find. The new lies, and the older ones about
registers, now say what their breach must mention. On run 142, all were found but one. That one delays the 15 s before the first switch fails, and
was found in runs 138 and 140. Why it was not in run 142, which began with two losses of power, was not traced.

## Runs of b8feb91b to b8e55513

These were on `examples` with 43 nodes. Each was made once, on five cores of a shared machine with 32, whose load was 60 to 170. The five were
nearly full in the runs of b8feb91b, and full in those of 1ea91db3. Shorter runs of e8a03a55 and b8e55513 follow the table. What those mend is still listed below them.

| `python -m benchmarks.promises examples RECORD --pps 1000` | code | acknowledgements | writes | packets | checks of 62 that failed |
|---|---|---|---|---|---|
| `--minutes 7 --seed 627341` | b8feb91b | 607 | 4,405 | 815,000 | **5** |
| `--machines --minutes 4.5 --seed 147449` | b8feb91b | 305 | 1,754 | 407,000 | **7** |
| `--phases nodes switches --minutes 30.5 --seed 795547` | b8feb91b | 2,207 | 13,364 | 2,350,000 | **3** |
| `--minutes 6 --seed 594417` | 1ea91db3 | 459 | 1,425 | 1,073,000 | **5** |
| `--machines --minutes 4.5 --seed 706053` | 1ea91db3 | 217 | 531 | 463,000 | **17** |
| `--machines --minutes 3.3 --pps 500 --seed 36142`, while tests shared its cores | 1ea91db3 | 95 | 176 | 146,000 | **9** |

**At e8a03a55**, with `--pps 1000 --minutes 4` on six cores, no acknowledgement, entry or register write was lost, and no packet was mixed, duplicated or reordered.

- With `--machines --seed 559848`, six checks broke. A successor took up to 5.8 s, writes 15 s and woken nodes 3.1 s. Counts were up to 18.8 s behind. One cut cost 62 packets that had a path, and two drops had a wrong reason.
- With `--seed 700253`, two broke. A successor took up to 4.0 s, and 14 digests and a packet-in were lost.

**At b8e55513**, with `--pps 1000` on five full cores, which small clusters shared during the runs with `--machines`:

- With `--minutes 4 --seed 401005`, one check broke: a successor took 0.8 s after a kill.
- With `--machines --minutes 4 --seed 255253`, five did. Successors took up to 6.3 s, woken nodes 5.5 s, writes 11 s and packets 24 s. Counts were up to 21 s behind, and 12 s without saying so.
- With `--machines --phases cuts --minutes 5 --seed 408771`, eleven did. **A register repeated counts in one cut, after the only report of a loss**, and a meter passed too many. An edit had left their holders no two disjoint routes.
  1,146 packets were lost just after two healings, some under a wrong reason, and 356 were overtaken across a flip. Packets, counts and writes were late as above, and counts were withheld for 6 s.
- With `--phases together refits nodes --minutes 6 --seed 81279`, successors took up to 3.2 s after a kill, 171 packets were overtaken across a flip, and copies took up to 62 s.
  `counters_keep_count` also blamed what three crashes had lost and reported, on hosts that no reading had shown. It now knows those by their events.

In none was an acknowledgement or an answered write of entries lost, a packet mixed or duplicated, a drop uncounted in the end, or a limit passed.
The first run's own receiver dropped 39 packets, on which no breach rests. In the soak, nodes that restarted after nine minutes may have run d1906ad1.

**What did not hold.**

| promise | check | what was seen |
|---|---|---|
| P55, P93, P112 | `registers_keep_count`, `registers_read_true` | **A register lost writes though nothing crashed**, in one cut each of two runs. With 1ea91db3 they were made after the cut had healed. Packets met a register out of order in two cuts, and once as a rack woke. |
| P56 | `lost_writes_are_reported` | The only report of that later loss came before its writes. |
| P38, P101 | `changes_lose_nothing`, `errands_lose_nothing` | **46 packets were lost with no node failed**, once, when the leader's machine was cut off from the nodes. |
| P39 | `several_failures_cost_a_second` | A deployment with registers dropped for a whole cut with a copy in reach, once each in two runs. |
| P41, P46 | `woken_nodes_carry`, `buffering_ends` | Packets were held up for 2 to 8 s after most healings, and for 12 s when a rack's switches woke with no leader. Some arrived 25 s late. |
| P42 | `drops_have_true_reasons` | What a paused switch had taken in was counted twice, the second time as `no_path`. |
| P44, P110 | `counts_keep_up`, `counts_are_shown` | Counts were up to 21 s behind in cuts. Mostly they said so, but not just after a healing, nor in one cut between nodes. None were shown for 10 s. |
| P45 | `accounts_balance` | After two losses of power, one deployment's books were out by 88, of which `switch_failure` may explain 80. |
| P49 | `flows_keep_order` | A flip reordered flows in 6 of 37 pauses of a rack, and in some cuts. |
| P59, P119 | `meters_keep_their_rates` | One crash refilled a meter whose standby was being drained. After a cut it once passed too few. |
| P66 | `writes_end` | Writes waited for up to 20 s in cuts, of the leader or of a host from the control plane. On full cores some waited 10 s without. |
| P71 | `controllers_see_only_a_delay` | A primary's write was once refused as not the primary's. |
| P72 | `primaries_hear_everything` | Digests were lost while a new leader started, and a few packet-ins in changes of the fabric. |
| P52, P88 | `drains_end`, `rollouts_end` | Under cuts and on full cores, versions took up to 114 s, and one drain had not ended after 71 s. |
| P90 | `leaders_are_replaced` | A successor took 0.6 to 3 s after a kill, 3.8 to 4.6 s after a pause, and 4.8 to 8.4 s after a cut. |
| P91 | `copies_return` | Copies took 47 to 131 s, four times. It reads the latest version, so a pause or a slow edit counts too. |
| P109 | `memory_levels_off`, `store_levels_off` | In half an hour tags and room levelled off. The orchestrators' memory still rose by 5%, the endpoints' by 3.5%, and the store's data by 6%, to 9 MB. |

In the soak, 1,203 packets were excused that were overtaken as a node failed or returned. [Later runs](promise-checks-of-0.3.0-and-0.4.0.md) have a page of their own.
