# Cells left on disk

**The problem.** A [planned stop](a-planned-stop.md) needs a leader, a controller and time. Without one of them `tasuki up` ended every switch, and all registers were lost.

| option | outcome |
|---|---|
| Refuse to stop, and go on running. | Not built. systemd would send SIGKILL in the end, and `tasuki up` promises to end on a signal. |
| The supervisor reads the cells, and writes the store. | Not built. The store may be the very thing that is down. |
| A restarted node is a keeper again. | Not built. A keeper is never reprogrammed, and every restarted host must be. |
| **A node writes its copies on SIGTERM. Its next process offers them, and the leader stores the best.** | Chosen. |

Nodes had no disks because an old one could replay old cells. But a node holds its turn from the copy until it dies, so the file is the last state of a member that is over, and stays true.
The leader uses it only for a generation that is still in custody, and judges it with `concluded`. Two members' files, or a decisive holder's, have every shown write, and no loss is reported.

The planner reads them at the start of the step that stores the nodes' new boots, so nothing can write a member off first. A node removes its file at its first config.

**Cost.** A stop waits for one synced file on each node that has cells. The first step after such a start waits while the registers are read.

**Wrong guess.** That a restarted node counts as lost at once. It does so only after its first config, so the first attempt took three restarted members for living ones, and stored nothing.
