# A wider promise check

Reviews of 6951e5d found about 150 bugs, and the [recorded check](../docs/promise-check.md) had seen few of them. It never stopped the cluster,
undid an edit, read a register, sent a full frame, spoke P4Runtime, or let a fault last. It now does, and [the list of promises](../docs/promise-list.md)
says what it still lacks. It was extended, and run, by someone who wrote none of the system.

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
