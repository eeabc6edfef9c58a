# A second copy of SQLite's log

Superseded by [a second SQLite database](a-second-sqlite-database.md).

**The problem.** After a crash, one flipped bit in `store.db-wal` took every later commit. Tasuki said so, but the writes were gone.

| option | outcome |
|---|---|
| A checkpoint after every commit. | Not built. It adds two syncs to each commit. Unless the log is also cut, its sound start is replayed over newer pages. |
| The rollback journal in place of the log. | Not built. Three syncs for each heartbeat, and followers' reads would block the leader. |
| A second database. | Not built. It halves the room. |
| **Append each change to the mark, which is synced for each commit anyway.** | Chosen. No further sync, and at most 1.5 MB. |

The mark is emptied after a checkpoint, and the same transaction begins SQLite's log anew. A change is appended only after its commit: one that was written ahead, and never committed, could be replayed after
another had taken the lead. So a process that dies in between leaves a gap, and each process begins with a checkpoint. Each change names the one that it follows by a random number, so that no other database gets it.

## The cost

Mean times in ms of 200 to 300 swaps, with 0.7.0 and this change run alternately on four cores of a busy machine.

| | 0.7.0 | with the copy |
|---|---|---|
| a heartbeat | 2.6, 3.0, 1.5 | 2.1, 1.7, 0.9 |
| a write of 1 kB | 2.6, 1.8, 1.4 | 1.7, 2.6, 1.3 |
| a write of 500 kB | 7.2, 8.0, 4.5 | 8.2, 8.3, 6.0 |
| a process's first opening of 100 MB, now with the integrity check | 15, 8, 5 | 59, 60, 53 |

A heartbeat no longer syncs the mark, which it did not change.

## What no fix can give

Whatever files a store keeps on one disk, the same fault can take them all, or put back an earlier copy of them all. The disk then holds exactly what it held before the write, so nothing on it can tell. Only
something elsewhere can: the running nodes, which freeze a leader whose store has gone back, or etcd's other members.

A flipped bit in `store.db` itself is not beyond repair in principle, with a second copy or parity. That was not built. It is refused loudly: values have checksums, and keys and pages are checked at the first opening.
`tasuki store verify --repair-from` mends a blob, and anything else needs a restore.
