# A node's turn is short, and its work follows what has changed

**The problem.** Python and the datapath take turns, and nothing bounded a turn. [A wide deployment](../bugs/overload/a-wide-deployment-killed-its-switches.md) or [a flood](../bugs/overload/floods-made-a-turn-of-python-endless.md) made one last over 5 s, and the watchdog ended the node, often with both holders of a register.

## Wide routes

At 511 ports a last segment has 261,000 groups on each host.

| option | outcome |
|---|---|
| Only batch the messages | Not built. By estimate, one pass over all groups is still 3 s. |
| Keep state only for groups that have had packets | Not built. One broadcast from each port uses them all. |
| Share whole tables of groups among entries | Not built. A port with demand gets its own tail, so tables differ in a few groups. |
| **Share each group to a port** | Chosen. It has one hop in use and one barrier. What is worked out about it is kept until a hop changes. |

`Close` still goes once for each edge, so the protocol is unchanged. The copies are written as one item, and counted in one step. `Flush` names its sender, and is still sent edge by edge.

The slowest packet at 511 ports, while three small tenants arrive on 16 switches and four cores:

| step | slowest |
|---|---|
| 0.7.0, at only 200 ports | 22 to 34 s, and switches ended |
| Shared groups, with exits packed through a cache | 2.2 to 2.5 s |
| Each shared exit packed once | 1.9 to 2.1 s |
| Rules only for the entries that a change touches, turns timed by the processor, and large routes prepared on a thread | 1.0 s |

All but the last row ran with a sampling profiler. The leader's rides also changed before the last row.

## The bound

- **Messages.** The datapath gives Python about 2,048 at once, and each link at least 32. Leaving a rest of the list in Python was rejected: the machine must hear of a dead link before it does anything else.
- **Entries.** After 20 ms of processor time the rest are put off. Rules are never put off, since a stale one could send on a dead or vacated hop.
- **Packets.** The thread stops reading at 32 MB for Python. Dropping there instead would ignore each tenant's room.
- **Configs.** A config is one turn, in which a rack follows its ports once, and not once for each generation.

## What went wrong

- Stock switches read a rule's `exits`, and missed the shared ones.
- Twice in about 15 runs at 511 ports, all flows stood still until a repair came. Neither run's log was kept. By reading, one link's flood of `Close` kept another unread until it was fenced. Links now take turns, and one that waits for Python is not silent. That is tested, but **the stall was never reproduced, so its cause is not proven**.

## Cost

`line_rate` on `small`, at 400,000 packets a second on four cores of a full machine, took 0.6 to 0.8 cores in switches and 0.3 to 0.4 in racks, against 0.5 to 0.7 and 0.3 to 0.4 on 0.7.0. Both shed excess in most runs, so a small cost would not have shown.
An entry that has sent nothing now waits for its group's barrier too. Messages leave in another order, so the simulator's histories shifted, and two seeds met older flaws.
The leader is still slow at this width: 7 s to route an edit, with steps of 2 s.
