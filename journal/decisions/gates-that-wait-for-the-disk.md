# Gates that wait for the disk

Supersedes [receipts that wait for the disk](receipts-that-wait-for-the-disk.md), which cost two to four times the cores and stopped flows on a frozen disk.

**The problem.** A loss of power on a cluster's only machine undid the last second of register writes that packets had shown. Only a disk outlasts the power, so a packet must wait for a sync.

## The options

| option | outcome |
|---|---|
| The standby delays its receipts. | Built earlier, and lost. It took the standby out of native code. It also misses lone holders, and lots that a change of owner lets out with no receipt. |
| The owner sends its writes only once they are synced. | Not built. Statuses and closings share that stream, and rely on its order. |
| One journal for the machine, synced by one process. | Not built. It needs the fewest syncs, but a new process on every stateful packet's path. |
| Sync the mapped ring itself. | Not built. Each sync write-protects its pages, so the packets' thread would fault into the file system after each. |
| **A lot that has had its receipt waits until its owner's log is synced.** | Chosen. Every way out of a gate passes this one place. Roles, terms and messages do not change. |

The owner stays in native code. It signals a thread, which appends the ring to the file, syncs it, and publishes the position in a shared word. Neither wakes the event loop.
It holds on every cluster, not only on one machine: machines share power too, and a node need not know who shares its own.

**A stalled disk.** After 0.5 s a gate stops waiting, and none waits until the disk has finished a sync. So a loss now takes a stall and a loss of power together. The wait cannot be much longer,
since a crash loses the packets at a gate, and a failure may cost only those of the last second. To wait for good would drop packets that have a path.

## The argument for what is left

While a disk takes nothing, a packet that shows a write either waits, and is dropped once buffers fill, or leaves with no durable copy. So "no drop with a path" and "no shown write is undone" cannot both hold.

Checked by a model that did not write it: **it holds where the members share one disk.** It does not where the standby is on another machine, whose disk could serve while the owner's stalls. There the loss stays only because that was not built.

## What a sync costs

Processor time of one write of 16 kB after a sleep, in µs, on ext4 and a virtual disk:

| append | append and sync | overwrite and sync | direct, synchronous write |
|---|---|---|---|
| 56 | 317 | 220 | 212 |

In a node it came to 600 µs, with compression and cold caches. So a file with blocks written ahead, or a native thread, would save a third at best, and neither was built. The rate is the lever.
`kestrel` has 22 programs with registers, most with several. A rest of 10 ms would have cost them three or four cores, by estimate. A holder therefore rests between *exports*, for 10 to 50 ms by the machine's load. A rest between *syncs* would make each packet wait twice,
and would not save the exports. An export for a single packet earns no rest, or a host that awaits each answer would be slowed down. One that changes no cell needs no sync.

## The cost at full size

`line_rate` on `kestrel` (seed 80110), 3 million packets a second for 24 s with 8 edits, etcd, 32 cores. Before (b093a66b) and after (1eaa5639) ran alternately. The host took cores from all runs, by very different amounts, so they are sorted by that.

| | the machine waited for its host, in s | cores in use | delay p50 / p99, in ms | packets shed |
|---|---|---|---|---|
| before | 9 | 24.5 | 39 / 312 | 0 |
| after | 11 | 23.9 | 46 / 371 | 0 |
| after | 28 | 24.5 | 55 / 1,483 | 92,421 |
| before | 34 | 25.4 | 46 / 524 | 0 |
| after | 76 | 24.5 | 110 / 4,194 | 748,014 |
| before | 152 | 24.5 | 93 / 9,976 | 9,921,984 |

The processor time is the same: a median of 1,363 s before and 1,361 s after. Python's threads took 0.2 cores more in the kernel. Probably fewer exports and larger batches pay for it.
In the middle third of each run that shed, 1.2 cores or more were stolen, and in the others 0.5 or less. Three runs cannot show that the change has no part in the shedding.

One stateful tenant alone pays in delay. `telemetry` at 100,000 packets a second, on three cores of a busy machine, had a median of 7 ms before, 20 to 23 ms with a rest of 10 ms, and 55 ms with one of 50 ms.

## How it was checked

- ext4 was shut down with no flush under traffic, three times. No shown write was undone. Before, 150 were.
- `tests/emulator/datapath/test_syncs.py` runs random edits and cuts, in Python and natively, on disks that sync at random. Each delivered count must be on some disk.
- So it was twelve more times, with one copy and with two, eight of them just after an edit. Each kept exactly the counts that had been shown.
- The simulator's `--outages` now excuses a loss of power only beside a stalled disk. 36 fresh seeds with such losses pass. With the wait taken out, four of them fail.
- Three freezes of the file system, of 5 s each, lost no packet. But the register's flows waited them out, as before: a frozen file system stops the node at its mapped ring, and not only its syncs.
  A ring in `/dev/shm` would now lose no shown write in a restarted container, which had been the reason against it. It would pin 4 MB for each member, and was not built.
