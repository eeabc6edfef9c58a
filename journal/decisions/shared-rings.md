# Shared rings, and runs of one tag

**Problem.** At 3 Mpps a packet crosses 11.4 links. Through a socket, each hop passes over it four times: the loop copies it to an outlet, the kernel zeroes
pages for it, fills them, and copies them out again. Each pass is 8.9 GB/s on the whole machine, and none stays in a cache, because a node wakes only every 40 ms.

## Options

| | |
|---|---|
| Sockets alone | Switches share no memory, as real ones do not. It is kept, as `tasuki up --no-shared-rings`, and it is what links between machines use. |
| **The ring as the wire**, chosen | The sender builds a batch in the ring, and the socket carries 17 bytes that say where. One pass is left. Order, probes, fences and the end of a session are still the socket's. |
| The ring as the link's queue | A prototype had rings of 128 MB, so that a backlog stayed out of Python. It showed no clear gain on 32 cores. It must always trust the reader, and take unread batches back from a fenced one, which would make a killed switch lose less than a real one. The outbox is native instead. |
| The whole stream in the ring, with a doorbell only for a sleeping reader | Not built. A reader is nearly always asleep when its batch comes, so it saves no wake-up. |
| One ring at the ingress, and references from hop to hop | Not built. A switch would read memory of nodes that are not its neighbours. |

## What each gains

Nanoseconds of the datapaths' threads for one packet, by `perf`. `medium` at 300,000 packets a second on four EPYC cores of a busy machine, the last 8 s of one run each.
Runs differ by a tenth, so the lookups, which did not change, are given as a yardstick.

| | all | kernel | copies in libc | the loop | lookups |
|---|---|---|---|---|---|
| sockets | 6,579 | 2,847 | 291 | 502 | 576 |
| and runs of one tag | 7,020 | 3,070 | 395 | 445 | 649 |
| and rings | 5,586 | 1,703 | 450 | 463 | 633 |

Runs gain nothing while links are sockets, since `recv` has just brought the batch into the cache. They are for rings, where the loop is the first to read it.

On the whole machine, `kestrel` at 3 Mpps for 45 s with 14 edits and a drain, three runs of each in turn:

| | lost | cores | delay at the median, and at p99 |
|---|---|---|---|
| rings | none, in all three | 21.4 to 23.4 | 39 ms; 441, 623 and 1,049 ms |
| `--sockets` | 5.6% and 7.0%, and 49% while the host took six cores away | 28 | |

## What a ring had to keep

- **Overload.** A socket is behind when a read fills the buffer. With a ring, one read of 17 bytes can bring megabytes, and a large batch every 40 ms would have counted as a standing queue.
  So a backlog is read frame by frame, up to the same 256 KB a round, and a link is behind only if more is then left.
- **Fences.** A node that wakes takes a full socket for a fence, since the word for one may have found no room. I first left the ring's bytes out of that, and a test caught it:
  a few hundred frames of 17 bytes can fill a socket too.
- **No new way to fail.** The sender uses a ring only once the receiver has mapped it. So a process that is out of descriptors or address space stays on its socket, and loses nothing.
- **Memory.** An empty ring starts again at its beginning. Every 5 s it gives back all beyond twice what it has lately used.

## How large a ring is

A ring first held 4 MB, as a socket does. That is 35 ms of the largest tenant of `kestrel`, so its packets overflowed whenever a switch was one batch late. They then went through the socket,
and next through the outbox, on fresh pages. The tenant that was furthest behind had the dearest packets.

One tenant of `medium` was offered 1.6 million packets a second for 18 s on five cores, with [windows](a-window-for-each-lane.md). The rows were run in turn, on a busy machine.

| ring | delivered, million a second |
|---|---|
| 4 MB | 0.64 |
| 16 MB | 0.86 |
| **32 MB**, chosen | 1.07, 0.96 |

A ring that is empty starts at its beginning, so only a link with a backlog touches more memory than before. The price is that a switch which is killed while it is far behind loses more:
up to 36 MB for each link and not 8, since those packets have left the outbox from which they could take a backup. Windows keep that to about half a second of a lane's packets.

## Longer trains to hosts: not kept

A rack sends a host's packets on eight sockets, and ends a train at each change of size. [A patch](shared-rings-trains.patch) to `84261ca9` lets a packet join any train of its size that no later packet of its flow has passed,
and hands the kernel each train in one piece. With three tenants at 150,000 packets a second, the racks' sending in the kernel fell from 330 to 250 ns a packet, and their copying rose by 40.
That is under 1% of a packet's cost, for thirty more lines.

## Details that datapath.md leaves out

These hold as of 0.7.0.

### Shared rings

- Between two nodes of one machine, each direction also has a **ring** of up to 32 MB in shared memory. The sender builds a batch
  there, and the socket only says where it is. That leaves one copy a hop, while order and failures stay the socket's. If a ring is full, the socket carries the packets.
