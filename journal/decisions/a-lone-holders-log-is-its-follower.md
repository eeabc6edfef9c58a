# A lone holder's log is its follower

**The problem.** A holder with `copies: 1` had no gate. Its packets left from the native thread, and Python logged their writes at its next tick, up to 50 ms later.
Killing it undid shown writes, and every such kill raised `register_losses`, whether or not a write was lost. That broke [the log's invariant](one-snapshot-and-a-log.md): a member logs each change before anything relies on it.

| option | outcome |
|---|---|
| Log at the end of every batch. | Not built. Finding the changes takes 0.05 ns a cell, which is 0.4 ms a batch for 8 million cells. Digests would need a rule of their own. |
| A gate in Python alone. | Not built. Every such packet would leave the native thread. |
| **Give it the usual gate, and offload it as any other holder. Logging an export stands for its receipt.** | Chosen. Packets, digests and answers wait as they do with two copies, and the same pacing bounds the search. `Standing.is_ungated` went. |

If the ring is full, the datapath keeps the lot and hands the holder back. Python then logs the export, and lets the lot out behind the packets that had already left the gate.

## The cost

`line_rate --tenant telemetry --declared 600000 --flows 100000 --seconds 10 --edits 0`, on a copy of `examples` with `copies: 1`. The commit before and this one ran alternately, three times each, on five cores of a busy machine.

| | with no gate | with the gate |
|---|---|---|
| switches' cores | 1.0, 1.0, 1.1 | 1.1, 1.1, 1.2 |
| median delay, in ms | 13.8, 9.7, 8.2 | 9.7, 9.7, 9.7 |
| 99th percentile, in ms | 882, 371, 741 | 371, 623, 882 |
| lost, of 6 million | 0, 0, 0 | 0, 0, 0 |

The figures with the gate include the checksums below. The delays are too noisy to show the gate's own wait. By its pacing that is up to 0.5 ms while the holder is offloaded, and 10 to 50 ms while it is not, as in superseded routes.

## Checksums

The log's file had zstd's checksums, but the ring had none, so a flipped bit there was replayed as a true cell. Each record now has 64 bits that depend on its bytes and its position, which also tells it from a record of the ring's last lap.
The sum takes one multiplication for each word. CRC-32 would need a library in the engine, or a step for each byte on the packets' thread.
The ring's end is written twice, since a lower end would hide whole records. Replay stops at the first damage, and the member then `may_lack_writes`.

## What the simulator showed

`--outages` no longer excuses a register with one copy. With every deployment at one copy, the code before failed seed 0, and this code passes 44 of the first 45.
Seed 41 fails before and after: two packets go uncounted where a partition, two restores and the killing of every node meet. Its cause is not known.
