# A second SQLite database

Supersedes [a second copy of SQLite's log](a-second-copy-of-sqlites-log.md), which is in the history up to b093a66b.

**The problem.** The copy of the log mended only a damaged log over a sound `store.db`. Three faults were left:
a flipped bit in `store.db`, a damaged log after a checkpoint that a reader had held up, and a file that took each piece of the reserve as it was lent.

## Damage

| option | outcome |
|---|---|
| A code that corrects one bit of each value. | Not built. It mends no key, page or lost sector, and no torn checkpoint. |
| A snapshot, and every change since in the mark. | Not built. It takes as much room as a database, and needs a compaction of its own. |
| **A second database, written after the first and before the answer.** | Chosen. It takes the sync that the mark had. One repair serves every kind of damage: the first is written anew from it. |

Each value has a checksum in a table of its own, which is checked at every read. A column would have broken 0.7.0's statements during a rolling upgrade. Triggers drop the checksum of a value that another program writes.
A copy that is behind is brought up by comparing checksums, 8 MB at a call. The mark is again only a number, and is synced only when the copy lacks a change.
A copy that cannot be written refuses no change. Otherwise a store that fills over half its disk could not be upgraded, or even emptied.

**Wrong guesses.** The store's capacity was first halved, for the copy's sake. That refused deployments which had fitted a small disk. Now the copy gives way when the store needs its room.
At first a copy that was behind the mark was never used. With both logs damaged, that threw away what only the copy still had. The further of the two is now taken, and the loss is reported.

## Room

Room that is lent from a file is free for a moment, and a busy writer gets it. Room inside SQLite's own files never is: free pages, and a log that is written in place.
Blocks allotted beyond the end of the file would cost no writing, but each checkpoint truncates the file. So the pages are filled and freed, which writes as much again as the store grows by, or twice that.
It is therefore done only while under 1 GB is free. A full disk also no longer closes the connection, which gave the log's room away, and made the next opening build its index anew. A SIGBUS had been seen at such an opening.

## The cost

Mean times in ms, on ext4 and three cores of a busy machine. Before and after ran alternately.

| | before | after |
|---|---|---|
| a heartbeat | 0.7, 0.7, 0.6 | 0.8, 0.8, 0.8 |
| a write of 1 kB | 1.2, 1.0, 1.1 | 1.3, 1.4, 1.5 |
| a write of 500 kB | 5.0, 5.5, 4.7 | 7.1, 7.5, 8.4 |
| a process's first opening of 100 MB | 54, 56, 67 | 99, 84, 108 |
| reading 100 MB | 134, 112, 122 | 178, 172, 231 |

The store takes twice the disk, while there is room. A repair needs room for a third copy.

## How it was checked

One bit was flipped at random in `store.db` 2,000 times, and in its copy 1,800 times. Every value was then read, and another written. So it was for each of the 864 bits at the file's start, but for seven in the byte with which SQLite marks a file as read-only. Such a store can be read and backed up, and takes no change.

## What is left

- A whole disk that is set back holds exactly what it held before, so nothing on it can tell.
- A damaged value in the copy is found only when the copy is needed. That takes damage in both files.
- On a nearly full disk the copy can lack the latest changes, or be gone. Damage to `store.db` or its log is then reported, and not mended.
- A process that opens the store on a full disk needs 64 kB for the logs' indexes, which the reserve lends. If another file takes those first, and the file system's blocks are smaller than a page, a SIGBUS remains possible. That is by reading.
