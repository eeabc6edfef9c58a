# State and counts under stress

A model ran these on three cores, at a load of 50 to 350 on 32. So no time here says anything of the system. The scripts are outside checks, and are not in this repository.

| check | code | size | result |
|---|---|---|---|
| Eleven reproductions of lost or repeated state | b46f004e | five rounds | 54 of 55 were right. One took its backup too late to aim it, and so could not tell. It was run once more, on 2581502d, and was right. |
| Random histories against an exact model, seed 7301 | 2581502d | 420 s: 11 restores, 10 restarts, 7 double crashes | No alarm. The model was taught that a restore's version numbers are not used again. |
| Two edits, and then two quick kills of every process, seed 7302 | 2581502d | 51 times | No cell was wrong, and `register_losses` never rose. |
| Three machines in network namespaces, seed 7303 | 2581502d | 16 episodes, 93,182 packets, 988 writes | No alarm. |
| The simulator: `--order` from 930000, `--rides` from 931000, `--outages` from 932000, `--ports` from 933000 | 2581502d | 24, 16, 45 and 20 seeds | One failed. |
| The promise check, seed 334404: `members`, `ridden-drains`, `overload` | a3160d49 | 428,181 packets | A successor led 0.6 s after a kill. Six packet-ins were missed. |

## What was found

**Seed 933014 of `--ports`** drops 40 packets as `overtaken`, with no failed node, and does so on b46f004e too. An owner held packets while older routes closed over slow links. A rack was out of the leader's reach,
so the next routes resumed those packets in advance, out to a neighbour and back. That link crawled for 2.6 s, and the register waits only 2 s for resumed packets.
The time-out ran with no evidence of a failure. It now ends the wait only once `Flush` has come behind the resumed packets, as a port's does, and a `Resume` sends that only once the owner has handed on all it will get.
With that change alone the seed passes on b46f004e. Later commits draw it otherwise, so `tests/forwarding/test_resuming.py` has the case.

**The missed packet-ins** were late, and counted. The ordinary packets that were sent beside them took up to 3.8 s, and arrived 0.44 s before the controller left at the run's end. `cpu_unread` was 23.
The check allows 3 s from the sending. The nine of [an earlier run](faults-aimed-at-rides.md) had the same seed and last phase, and also ended with their controller. That record was not kept.

## Older leads

| lead | verdict |
|---|---|
| `register_losses` rose after SIGTERM of holders. | Not seen again. Cells have had one snapshot and a log since. |
| A pipeline config waited for a worker with no deadline. | It has one now. By reading. |
| A restore to before a pipeline config lost counts, and `losses` did not rise. | It rises now, and the histories check that. |
| Packet-outs in a stop or a restore were in no count. | They are counted, and tested. |
| A restore's losses raised no count that was too high already. | `switch_failure` may be too high, and was never too low. |
| One machine's crash raised `register_losses`, with no warning. | The promises say so for a holder and the arbiter together. `single_failure` warns only of flows that stop. Whether those two were on that machine is not known. |
| A counter was short after a reboot, with no new loss. | Not seen again, in one reboot and two crashes. |
