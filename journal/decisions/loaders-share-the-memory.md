# A machine has only as many loaders as its spare memory holds

## The problem

`giant`, with 5,000 switches and 2,000 racks, ran out of 128 GB while its 240 first versions loaded. Memory was sampled by role every few seconds.

| GiB | idle | at the end |
|---|---|---|
| nodes | 78.7 | 83.4 |
| controllers | 5.6 | 6.0 |
| orchestrators and their workers | 3.6 | 9.7 |
| loaders | 0 | 15.4, in 1,091 processes, up from 333 in 12 s |
| available | 32.3 | 4.4 |

Nothing leaks. The first guess, the splitters' memos, was wrong: 0.4.0's workers reach 8.3 GiB too. 0.4.0 fitted with 11 GiB to spare, but it was given
its programs 60 at a time, and had at most 463 loaders.

## Options

| option | outcome |
|---|---|
| Smaller nodes, by filling the allocators' free blocks before the fork | Tried on one node. It went from 6.6 to 6.4 MB before its links came up. Of a running node's 10.8 MB, 7.8 are pages that differ from the parent's in at most four words, which points to reference counts. |
| End a loader once its banks have come | Not built. The burst is of loaders that still work or wait for banks. |
| The leader orders at most 500 outages at once | Not built. A loader outlives its outage by 6 s, so this bounds nothing. It would also put the emulator's memory into the planner. |
| A number of slots for each core | Not built. It would slow `crowd`'s first versions, which have 80 GiB free. |
| Slots for a third of the memory that the nodes leave | Chosen. That is about 480 for `giant`, and more than `kestrel` has switches. |

At first an idle loader kept its slot for its whole 7 s. With only 8 slots, `medium`'s first versions were then not live after four minutes.
So a loader now ends 0.3 s after a step if another switch waits. They are then live in 20 s, on five cores.

A slot is a byte-range lock, and not a semaphore, so that a killed switch gives it back. A paused switch keeps its one slot.
The count comes from the machine's memory, and ignores a container's limit.
