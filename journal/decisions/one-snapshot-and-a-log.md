# One snapshot, and a log on each node

**The problem.** Cells had five homes, each with its own rules: holders, keepers, files left at SIGTERM, periodic saves, and saves for a stop or a backup. Scripts on real processes showed what fell between them.
Killing every process of a one-machine cluster took a count from 100 to 1. A restore set an unchanged register back, made a controller's write twice, and reported the loss of a register that was never written.

## Where the cells outlast a process

| option | outcome |
|---|---|
| Map the cells themselves from a file. | Not built. A process that dies mid-packet leaves one register written and not the next. Marks and standings are elsewhere. Each sync makes packets fault on their cells' pages. |
| Store every register each second. | Not built. It loses that second to a mere kill, and flips would wait for the store. |
| `write` each export to a log. | Not built. An append can stall behind another thread's sync, on the packets' thread. |
| Keep the ring in `/dev/shm`. | Not built. It would outlive a deleted state folder, and containers have little of it. |
| **Copy each export into a ring in a mapped file that is never synced. A thread moves it to a log.** | Chosen. The exports already exist, as messages to the standby. The ring's head moves after the copy, so no record is torn. |

A checkpoint is copied from the live cells in the node's turn. Folding the log in the background would never stop a packet, but needs Python for each record, up to 2,000 a second for each holder.

## Who reads the disk

[Cells left on disk](cells-left-on-disk.md) went through the store, since "a keeper is never reprogrammed". That rule was the mistake. A copy on the disk is not in the pipeline, so a restarted member now stays a keeper,
is reprogrammed, and hands over by the usual stream. The leader records the generations in `Node.on_disk` when it admits a boot, and a restore admits every boot anew.
So `routing/left_cells.py`, `device/left_cells.py`, `left_on`, `stored_whole` and `restore_serial` went, and no start waits for room in the store.

A file that was written at SIGTERM is true for ever. A log from the middle of a life is not: a loss of power cuts it, and an operator can put back a copy. Such a member `may_lack_writes`.
Its cells compete by their stamp, but it concludes nothing. The kernel's boot id shows a reboot, and the change time of an empty file shows a copy, even one that is written over the original.
A killed node that stays down is still written off at once, or `--no-restart` could no longer stand for a failed switch.

## Repeats

Order ids travel in the snapshot, and no clock ends them. To keep all for ever is unbounded, and to keep the last 16,384 lets later writes push out the one that matters.
So the leader tells a register which orders are settled, with its next order, and the two kinds have 16,384 places each. That costs no commit, unlike [a first try's time in the receipt](../bugs/controllers/five-fixes-that-are-not-merged.md).
The price is that the same write with the same key is passed over for far longer than 50 s.

## The cost

On five cores of a busy machine, 0.6.0 and this release ran alternately, three times each. The other changes of this release are in the figures too.

| | 0.6.0 | with the log |
|---|---|---|
| `line_rate examples --tenant telemetry --declared 600000 --flows 100000`: switches' cores | 1.4, 1.1, 1.1 | 1.2, 1.2, 1.3 |
| its median delay, in ms | 16.4, 11.6, 13.8 | 16.4, 16.4, 16.4 |
| four spines' cores at 8,000 packets a second | 0.016, 0.016, 0.023 | 0.028, 0.026, 0.026 |
| a controller's write of one cell: median, in ms | 7.3, 6.4, 6.3 | 7.0, 7.0, 8.0 |

An append of 1 KB takes 0.4 µs, called from Python. A checkpoint stops the node's packets for 0.3 ms with 65,536 written cells, 6 ms with a million, and 47 ms with 8 million.
The disk is on the packets' path only if the ring is full, and once when a node gets its first copy and makes the files.

## Wrong guesses

- That a stored snapshot could simply take its full stamp. One that is read while packets run has parts of later writes, so changes cannot be applied to it. It `is_fuzzy`, and that travels with its cells.
- That a holder could ask for its first sync when it is reviewed. A standby's steady steps have no review, so its confirmation came late. The simulator's histories changed, and comparing their reports showed why.
- That a restarted node has every register of its generations. Meters' buckets are not logged, and the stored ones were then passed over.

## What is left

A holder with `copies: 1` had no gate, and logged up to 50 ms after a packet had left. [It now has one](a-lone-holders-log-is-its-follower.md).
A stopped cluster's backup brought its own cells back, [until that was found to be a bug](../bugs/stop-and-restore/a-restore-set-counts-and-cells-back.md).

## Details that forwarding.md leaves out

These hold as of 0.7.0.

### Snapshots and the log

Each member appends every change of its cells, and its vote, to a **log**, before a receipt or a packet relies on it. The change goes first to a mapped file, which outlasts the process.
It is synced to `disks/NAME/cells` within a second, or at once for a controller's write. A log that has grown is replaced by **snapshots**, the same form in which the store and backups keep registers.

A restarted node replays its log, and hands its cells to the next holders. A page in `/dev/shm` records where the log ends, so a reboot shows, and so does a disk that was set back.
Such a log's cells can still serve in a recovery, but are no proof that nothing was lost. Meters' buckets are written only at SIGTERM.
