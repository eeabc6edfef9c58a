# What the promise check found

[The check](../../benchmarks/promises/README.md) has been run on three bodies of code: the first, with a packet path in Python, the second, and the present one.
In no run was an acknowledgement lost, a packet mixed or duplicated, or a limit or the budget passed. Every
finding was about the fifth promise, about order, or about time.

## The first code: runs 1 to 79

Most were of `kestrel`, often on 8 cores at loads of 100 to 300. Nearly a third of them failed. They were judged by [a more lenient check](a-stricter-promise-check.md).

| what was found | what came of it |
|---|---|
| A new leader showed counts 13 s old. A dead endpoint, and a dead machine's racks, left counts a few packets short. | Fixed. |
| With several switches of one route out, packets that had a path were dropped for up to 5.1 s. | They are [buffered](../decisions/parking-at-a-dead-end.md). |
| While 80 switches restarted, the leader was deposed four times. | Fixed. |
| After mass failures counts were up to 13 s behind, or withheld for 31 s. | Three rounds: [repairs first](../decisions/repairing-in-time.md), [priority](../decisions/a-starved-control-plane.md), and [counting at the dead links](../decisions/counting-at-the-dead-links.md). |
| That last change made a leader that had been absent show counts without the packets that it was about to drop. | Four soaks caught it. Such a leader waits for the repairs. |
| With a machine of switches out, counts were withheld for 15 s, for a deployment that had been deleted. | Fixed. |
| After a partition healed, or an empty machine started, traffic took up to 10.4 s to return. | Brought to 7.2 s, of which 5 were the starting of processes. |
| On 8 cores, copies took up to 65 s to return and edits 20 s to resume, against 30 and 10. | Only reported. On 16 and 32 cores copies took up to 35 s. |

The check was itself wrong at least six times: about time with no leader, packets that overtook others, a lost answer to a deletion, a packet
that was buffered before the segment that drops it, [packets in flight](../decisions/was-it-still-in-flight.md), and missing readings of the copies. **At least four of the
replacements were too loose**, and each time a review showed it by hiding a loss behind the new rule. Those lies are now the doctor's.
And all 79 runs missed that [a paused switch needed a leader](../decisions/taking-back-a-paused-switch.md), since the check allowed what the system did.

### Soaks

The last, of 90 minutes on 16 cores, had 6,902 acknowledgements and 10.9 million packets, and met every promise and target. Edits resumed
within 5.8 s, traffic within 7 ms, and copies within 25 s. Memory, tags and room [levelled off](../decisions/what-creeps.md) in all of the last seven.
The store did in three: its files are a high-water mark, which runs with fewer edits were still reaching.

On eight machines the store outlived power loss on all members, three full disks, and the loss of the leader's machine.
Backups were decoded without the system's code, and held each version byte for byte.

## The second code: runs 80 to 116

These were on virtual machines of 8 cores, each at fresh seeds. *Lanes* is a second checker, written separately and not in this repository. Its tenants
race, undo, pause and delete, about three requests a second in all, while nine kinds of fault run side by side. *Scenarios* is a third, which plays one kind of fault at a time.
*Machines* is this check on `medium`, spread over five machines: power loss on each of three control machines and then on all, each of them cut off,
half the fabric cut off for 30 s, and power loss on the other half. Its leader had 2 cores.

| run | check | workload, its seed | seed | result |
|---|---|---|---|---|
| 80 | promises | medium, 441318 | 486691 | held |
| 81 | promises | tangled medium, 763475 | 38568 | held |
| 82 | promises, mostly `together` | medium, 713692 | 960538 | held |
| 83 | writes, twice | | 231166, 362937 | held |
| 84 | scenarios | medium, 297403 | 831369 | held |
| 85 | lanes, twice | small, 510604 | 468738, 779823 | held |
| 86 | lanes | medium, 634142 | 638233 | **A** (46 packets), **B** |
| 87 | lanes | mixed, 52688 | 252737 | no breach, but one of the checker's own faults crashed |
| 88 | lanes | planted-clos, 71946 | 683850 | **C**: 8 edits, 4 drains |
| 89 | lanes | planted-wan, 916204 | 352084 | **C**: 18 edits, 6 drains |
| 90 | machines | medium, 511310 | 172114 | **A** (6,282 packets), **D, E, F**; counts once withheld for 6 s |
| 91 | promises | medium, 520220 | 943726 | held |
| 92 | writes, twice | | 791943, 371309 | held |
| 93 | lanes, all and then node faults | medium, 938606 and 971152 | 26513, 294692 | held |
| 94 | lanes, three times, once on SQLite | small, 555277 and 762524 | 695834, 88169, 451522 | held |
| 95 | lanes, node faults | planted-clos, 312544 | 754078 | **A** (261 packets), **C** |
| 96 | lanes, node faults | planted-wan, 815634 | 362571 | **A** (88 packets), **C** |
| 97 | lanes, drains only | planted-clos, 950731; planted-wan, 643732 | 710603, 668205 | **C** in both |
| 98 | machines, with D and E fixed | medium, 399715 | 483722 | **A** (1,587 packets), **F, G** |
| 99 | promises, with `leader` and `mass` | medium, 332465 | 570801 | held |
| 100 | promises | mixed, 298479; wan, 576723 | 924729, 47402 | held |
| 101 | promises, 30,000 packets a second asked | planted small, 298964 | 5355 | held |
| 102 | lanes | mixed, 127875 | 103013 | **C**: 1 edit |
| 103 | multicast and clones, twice | the mirror | 210724, 223549 | held |
| | **the final code** | | | |
| 104 | promises | medium, 389201; tangled medium, 688861 | 176803, 970580 | held; the doctor's lies were all found |
| 105 | promises, mostly `together` | medium, 75551 | 935556 | held |
| 106 | writes, twice | | 722901, 834243 | held |
| 107 | scenarios; multicast and clones | medium, 469818; the mirror | fresh; 349360 | held |
| 108 | lanes | medium, 195899 | 128954 | **one drain** had not ended after 66 s, over 30 of them with no leader |
| 109 | lanes | mixed, 272171 | 496656 | **A** (348 packets); one drain had not ended after 62 s, 26 of them with no leader |
| 110 | lanes | planted-clos, 593318 | 855548 | **C**: 1 edit, 3 drains, 2 rollouts |
| 111 | lanes | planted-wan, 968918 | 441160 | **C**: 3 edits, 3 drains, 1 rollout; **H** |
| 112 | machines | medium, 411182 | 883290 | **A** (1,612 packets), **G** |
| 113 | promises | medium, 647090 | 162270 | held |
| 114 | lanes | medium, 869101 | 870211 | held |
| 115 | run 86 again | medium, 634142 | 638233 | **H** (7 packets) |
| 116 | run 95 again | planted-clos, 312544 | 754078 | **A** (902 packets); **C**: 5 drains, 5 rollouts |

Each run on machines also had two writers of entries. No write was lost, and no packet met half of one. Their 4,000 to 6,600 uncounted packets each
match the time for which their entrance had no power.

| | what was found | what came of it |
|---|---|---|
| A | An endpoint that was paused or cut off is left out of the routes. Once it was back, its flows were dropped as `no_path` until the next flip: up to 2.4 s after a pause, and 5.7 s after a partition. Twice the flip that stranded them came after it had woken. | [Fixed](../decisions/a-returning-endpoint.md) at the second attempt. The first left 3.2 s after the partition of run 112. In run 109 it woke while there was no leader, and the last loss was 24 s later. In run 116, which was worse than run 95, a leader whose steps took up to 8.4 s needed 19 s. |
| B | A drain that allowed drops never began. It waited for a moment with no reprogramming anywhere, which steady edits never left. | Fixed. |
| C | On links that are half full, the leader spent half its time in slow steps. Edits got no answer in 150 s, drains did not end in 60 s, and one rollout had not ended after 306 s. Where the checker gave up and the edit landed later, it also blamed a version that nobody had acknowledged. | Open. It also makes A longer. |
| D | A write waited 180 s on a leader whose machine had lost power, while another was leading. | The client probes idle connections. Such a write then took 6.5 s. |
| E | Packets that were moved to a later generation's buffer went behind newer ones, so they came out in reverse and could overstay. | Fixed. |
| F | After half the fabric restarted, packets were still buffered, and so overtaken, up to 19 s later. The check allows 10 s for a flow's order to return. | Open. Not seen in run 112. |
| G | After that power loss, 546 packets were blamed in run 98 and 1,230 in run 112. For all but 41, the check had no reading of the copies, and the leader said that none was left. Its readings had stalled, once for 103 s. | Those of run 112 [had no path](#the-1230-packets). |
| H | Several switches failed while there was no leader, and packets with a path were lost: 87 in run 111, and 7 in run 115. They seem to have been buffered until their 20 s ran out. | [Fixed](../decisions/a-returning-endpoint.md#silent-switches-and-the-20-s): only a leader lets packets expire. |

### The 1,230 packets

All were of one deployment, `fw-04`, sent from 1.0 to 13.7 s after the power loss of run 112. The record's events show that they had no path.

- When last read, 49.5 s before, it had six copies. Four were on the machine that would lose power, both of its last segment among them.
- The other machine was cut off at that time, so 0.4 s later its two other copies were moved, to `p06-tor14` and `p00-tor08`. Those are on the first machine too.
- The leader said that no copy was in service. The power was back at 10.5 s, the copies were loaded from 11.2 s, and packets sent from 13.6 s arrived.

The check blamed them because it had no reading of that deployment for 90 s, and with none it assumes a path. It reads `/explanation` for one
deployment after another. That took 0.5 s at the median, and twice over 20 s while the leader was repairing, since each try is given up after 4 s.
The rule stays, as it errs on the strict side. What the run does show is that a machine of the emulator is no failure domain that placement knows of.

### The review of the checks

- The stricter check had gained a phase and no time, so each phase had shrunk by a quarter. It also no longer looked in every reading for a live version ahead of its version. Both are restored.
- The check of writes never killed the store, and passed whatever became of the packets. It now kills it, and counts them.
- The second checker took a pause for failed unless it got 200, and the API answers 204. So it had never checked a held version. It was corrected before run 85.
- The simulator excused every lost copy of a packet that a once-fenced switch had ever made. That rule was widened after seed 283 failed. Narrowed to copies that were never reported, that seed still failed. The accounts were then [fixed](../decisions/copies-and-passes.md#a-loss-that-the-checker-excused), and the narrow rule stands.
- One of the doctor's lies assumes an edit every second. In run 91 the last phase left one edit in 87 s, so that lie was none, and went unnoticed.

## Runs 117 on

Writes and multicast had had checks of their own, with fewer faults and no notion of a path. They are now two more deployments in this
one record. A write's number sits where other programs put a count, and each copy has a serial of its own, so every old check
holds them too. Changes of the fabric, upgrades and rotations are phases, and excuse nothing but what a restarting rack's hosts send.

Runs 117 to 122 came before the last fixes, on a machine with ten to twenty times more work than cores. The rest are of db5a4e5, and none is of the fix after it, to the way back of recirculating packets.

| run | phases | workload, its seed | seed | result |
|---|---|---|---|---|
| 117 | `operations` | small, 24098 | 316789 | held; racks lost up to 3.6 s |
| 118 | `returning`, `refits` | the same | 759524 | **I**; copies once took 37 s |
| 119 | all | medium, 27812 | 585730 | **J**; racks lost up to 3.0 s; the check's own restart raced with the upgrade's |
| 120 | five machines on loopback, all three operations at once | small, 24098 | 247464 | **K** |
| 121 | `control`, `switches`, beside other traffic | the same | 814262 | a gap of 7.9 s in the readings, while the check's reader started |
| 122 | lanes, the second checker | medium, 27812 | 1564 | held |
| 123 | `operations`, `returning` | medium, 207967 | 628757 | held |
| 124 | all | tangled medium, 752619 | 231408 | **F** (7 packets) |
| 125 | all | mixed, 389959 | 606813 | **F** (42) |
| 126 | all | wan, 629156 | 188567 | **F** (14) |
| 127 | `returning`, `operations`, `refits` | medium, 702328 | 681368 | **F** (17) |
| 128 | all | planted-clos, 871169 | 910126 | **F** (11), **L** |
| 129 | all | planted-wan, 525437 | 420884 | **C**: 8 edits, 7 rollouts, 1 drain; **F** (7), **L**, **O** |
| 130 | five machines | medium, 2506424518 | 596343 | **M** |
| 131 | `control`, `switches`, beside 3 Mpps | kestrel, 730519 | 582318 | **N**: 8.5 million of 458 million |
| 132 | `control`, beside 3 Mpps | the same | 54628 | **N**: 2.5 million of 254 million |
| 133 | writes | | 195430 | held |
| 134 | a soak: all but `operations` | medium, 918204 | 953440 | **F**, in 14 bunches; copies once took 30.8 s |
| 135 | a soak: `nodes`, `switches` | the same | 824906 | held; in both, memory and the store were sampled for just under the 30 minutes that their verdicts need |

Run 130 had power loss on one control machine, on all three, and on half the fabric. A control machine was cut off, and half the fabric for 30 s.
Then all control machines lost power during a change of the fabric, one was cut off after that and one during an upgrade of all five, and one lost power during a rotation.
Every upgrade was to the same version.

| | what was found | what came of it |
|---|---|---|
| F | As before, and now in most runs, since `returning` provokes it. In runs 124 and 125, the slips that we sampled came 11 to 15 s after a rack's switches woke, and no count repeated. The others were not traced. | Open. The check was left as it is. |
| I | Counts were 24 s behind, by packets that their program drops, which were waiting at a rack with no switch. The check allowed for that only where a whole deployment waited. | The check was wrong, and now asks about that rack. |
| J | During an upgrade two tenants' packets stood still for 10 s, so their programs' drops came late. Starting a switch then took 13 s. | Not traced, and not seen on machines of their own. |
| K | A change retired one of a rack's switches, while an upgrade put the other under maintenance. Each waited for the other, until the change was undone. | Fixed: the change goes first. |
| L | An upgrade was blocked by full links. Three switches could not go back to their smaller model, as one now held too much. In run 129 a change waited over 240 s for a rollout, the next was refused, and the upgrade was blocked. | Open. Each said why. |
| M | 1,126 packets waited out the partition at racks that were cut off, and arrived within 2 s of its end. | Only reported. No leader could sweep them. |
| N | Four tenants, and then three, lost packets in bursts, most of all while processes of the control plane restarted and switches were drained. The median delay was 39 ms, and the p99 3 s. Counters slipped 15,691 and 2,903 times, as they do after any loss. | Open. |
| O | Four edits were stored 15 to 87 s after their clients had given up. So readings, version numbers and 5,662 packets were blamed. With those four taken as acknowledged, all of that holds. | Open. An unanswered request may be applied, but these outlived their connections. |

### The review of the checks, again

- `buffering_ends` allowed 25 s, since nodes gave packets up after 20. Now only a leader does, so time with no leader is not counted, if a node had failed. Run 118 had come to 24.9 s.
- With no reading of the copies, a path is still assumed. That blamed no packet in these runs.
- The test of returning nodes had been cut from 80 seeds of both kinds to 60 roomy ones. Two of the tight seeds lost packets with a path. The seeds are back, and both causes are fixed.
- The comparison with the stock switch excused a group's wrong status after any insert of it, and not only after one that had failed. It now asks.
- Run 124 ended just after an upgrade, and 13 of the doctor's lies fell under a rack's restart. So a lone packet lost at such a rack, within 10 s, goes unblamed. The lies now remove the restarts, and all 65 are found.
