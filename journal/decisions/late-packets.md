# Late packets: keep them from being overtaken across generations

## The problem

Only a packet sent within 1 s of a failure may be dropped as `overtaken`. On real processes, a machine that was cut off for 3 s lost all that its rack sent for 4.3 s, and so 1.3 s beyond the healing.
An owner that woke just before routes without it were committed cost 31 packets. A sweep over hand-built clusters (a pod, a rack or an owner that is cut off or paused at a flip) found two causes.

1. **An endpoint fed routes that it knew were replaced.** It had missed commits 33 and 47, and had routes only for 33. On hearing of both it woke 33, and sent its whole backlog there.
   A superseded generation refuses nothing, so the backlog ended at an owner that had been replaced, and was resumed after the packets of 47.
2. **Generations take a register in turn, but packets do not come in the order of generations.** Packets of 67 were stuck, and only 86 resumed them. Meanwhile 74 and 78 held later packets, and ran them first.

## Options

| option | verdict |
|---|---|
| Count an overtaken packet as `no_path` if it was resumed. | Not built. It would hide the second cause, whose packets had a path. |
| Void a generation whose `Resume` waits while its `Ingress` does not. | Not built. It mends one case, and a drain that needs the commit could wait for itself. |
| Ignore refusals once a generation is superseded. | Not built. It moves packets to a switch that the leader may not hear. |
| **Hold such an `Ingress` back, as at a dead end.** | Built, for the first cause. In its test the last lost packet was sent 3.8 s after the cut, and now within 1 s. |
| **An owner hands the packets that it still holds to the repair's `Resume`.** | Built, for the second. The leader already laid that entry, for owners whose cells never come. A paused rack lost 51 packets and a woken owner over 1 s of all flows. Both now lose none. |

Neither can break order or a register's history. Both only buffer packets, and marks still decide which may run.

A wrong guess: that the woken owner alone would show the loss. Over 200 single pauses of an owner lost nothing late. It took two registers and two passes, which keep an old generation open while two more are committed.

## Results

On real processes at 8b4c90db, on three or four cores of a loaded machine, with `python -m benchmarks.registers DIR --faults 30 --spines 2`. No count was given twice, undone or out of order.

| faults | `overtaken` | lost with a path, and sent over 1 s after the fault |
|---|---|---|
| `--kinds pair isolate --aggs`, seed 495458 | 1 | 14, as `switch_failure`, sent up to 1.6 s after a cut between two machines |
| `--kinds pause`, seed 902972 | 196 | 31, sent up to 1.3 s after the pause of a second segment's owner |

## Left

- That pause of an owner. The repair began to run when the owner woke, 0.5 s before the next one was committed, and 150 packets were overtaken. Probably the owner took the packets that waited for it, unheard. It was not traced.
- A recirculating program lost 3.6 s in a cut between two machines, before this change. No hand-built cluster showed it, so it may not be mended. One guess: an owner that has its cells, and waits for resumed packets, gets no `Resume`.
- A switch finds its hop silent, and only then its backup. So a pod that is cut off takes 1.5 s of packets before it refuses. `tests/rollout/test_late_packets.py` has that as an expected failure.
- Packets on a switch that the leader hears only after new routes have begun to run are still overtaken. No node outside knows of them.

## Details that promises.md leaves out

They hold as of 0.7.0. [The manual](../../docs/reference/promises.md) has the rules that they refine.

- At a hop that has returned, later packets wait for the backup's queues, and 1 s for each place where earlier ones are stuck. At their port they wait for at most 2 s.
