# Breaking the register log

A model that wrote none of the code listed what is promised of registers, recorded what clients sent and got while nodes failed, and held the record
against each promise. It then wrote the four fixes below, which nobody else has reviewed. Labels are model-labelled. The machine's load was 40 to 90 on 32 cores, so no time is judged.

## Promises, and how each was judged

| promise | check | result |
|---|---|---|
| With two copies, no kill undoes a shown write (G7) | Each packet shows its flow's count. None may repeat, fall or leap. | Held |
| On one machine, killing every process undoes no shown write | The same, with one copy | Broken, by 1 to 4 packets a flow, and reported. That was a known issue. |
| A loss of power undoes no answered write | Every ring is removed after a kill. Later packets must show the last answered write. | Held. No unsynced bytes were dropped. |
| A repeat takes effect once (G15) | A controller sets a cell that packets count in, and repeats its key until it is answered. | Held |
| A lost write is reported (G10) | A count that falls needs a rise of `register_losses`. | Broken: 2 and 3 below |
| No loss is reported falsely (G18) | No rise without a fault that allows it | Broken once: see the end |
| An answered write is on a disk | The disks fill up, and then every process is killed. | Broken: 4 |
| A shown counter never falls, and a shortfall is reported (G9, G10) | Counters against the packets that arrived | Held |
| One version for each packet, and no duplicate (G2, G13) | Marks and serial numbers | Held |
| A restore keeps or winds back cells as `backups.md` says, and reuses no number | An exact model of cells, rows and versions | Held |
| A restore happens whole or not at all (G11) | Its command is killed. | Broken: 1 |
| A folder of 0.6.0 opens whole (G23) | 0.6.0 gets SIGTERM with no leader. One and two copies, with and without a kill after the start. | Held, in 2 runs |
| Everything comes to rest, and a deletion empties the disks | After each round, and at the end | Held |

## Runs

| search | size |
|---|---|
| Edits, drains, backups, stops and restores, each with a kill, SIGTERM, or an empty, old, cut or damaged disk | 24 rounds, 240,000 packets, 1,906 writes |
| The same on a full tmpfs | 23 rounds, 173,000 packets, 3,020 writes |
| Three machines in network namespaces, one operation and one fault at a time | 16 episodes, 112,000 packets, 1,584 writes. No alarm. |
| Random histories against the exact model | 91 steps. No alarm. |
| The same with kills of every process, often twice, and restores before and between them | 68 crashes. One false report. |

Two more alarms, of an answered write that was undone, each came just after the reported loss of all disks. They were put down to a repeat of an earlier write that the store answered, and the check now allows for that one write.

## What broke

1. **A restore that was killed left the cluster stopped for good.** Its planned stop was undone only on an exception. A handler would not cover SIGKILL, so the stop has a lease of 15 s.
2. **Old disks that were put back as `rsync` does passed as whole.** After count 310 came 11, with no report. `rsync` leaves the empty seal alone, so the proof names the ring's inode too.
   The first script showed nothing, since a mapped file's time stands still until the kernel writes it back. A log that is set back in place still passes, and is a known issue.
3. **A register's second loss was silent** if its routes had begun with a recovery. One set of a generation stood for both losses. A restore of such a generation was silent too.
4. **A drain onto full disks dropped the only durable copies.** A refusal counted as a sync, and a kill then undid 21 s, with answered writes. Keepers now stay until one new holder's disk has the cells.
   Waiting for every holder would let one full disk hold up all drains.

## Not explained

With two copies, `register_losses` rose once after two quick kills of every process, just after two edits. No cell was wrong. The same seed did not repeat it, nor did 28 aimed rounds or 45 simulated ones.

Not tried: a real loss of power, a full store, a paused process beside a damaged disk, and faults of disks on several machines.
