# Receipts that wait for the disk

Superseded by [gates that wait for the disk](gates-that-wait-for-the-disk.md), which mends the loss.

**The problem.** A cluster's only machine lost power, and 150 register writes that packets had shown were undone. The status had not warned. A model that wrote none of the code found it.

On one machine only the disk outlasts the power. So a packet that shows a write must wait until the write is synced, or the write can be lost. There is no third way.

## What was built

[The patch](receipts-that-wait-for-the-disk.patch) has the standby send each receipt only once its log is synced. The owner's gate already holds packets for that receipt, so stateless tenants never wait.
The standby stays in Python for it. Without the patch's pause of 10 ms, two runs of three losses of power each, on ext4 with no flush, **undid no shown write**. Lone holders and arbiters were not covered.

`line_rate examples --tenant telemetry --declared 100000 --flows 10000 --seconds 6 --edits 0`, on four cores of a busy machine. The first two columns ran alternately. No packet was lost in any run.

| | as it is | a sync for each receipt | at most one sync in 10 ms |
|---|---|---|---|
| switches' cores | 0.3, 0.3, 0.3 | 0.9, 1.3, 1.3 | 0.8, 0.6, 0.7 |
| median delay, in ms | 6.9, 19.5, 3.4 | 27.6, 9.7, 11.6 | 46, 46, 39 |
| 99th percentile, in ms | 28, 66, 8 | 66, 28, 23 | 93, 78, 110 |

At 600,000 packets a second these cores were overloaded with and without the patch. The full 3 million were not run.

## Why it is not in the product

- **It cannot hold together with the fifth promise.** While the disk is frozen, as for a snapshot, no receipt can be sent. Every stateful flow then stops although it has a path, and drops once its buffers are full. That follows from the design, and was not run. A stalled disk is the more common fault.
- It costs two to four times the switches' cores for a stateful tenant. A standby that syncs from native code would cost less, but not change the first point.
- A second machine gives the same safety with no disk on the path.

**Instead** the status warned of the only machine, until the loss was mended.
