# A planned stop, and what a restore is

> **Superseded in part.** A stop still closes every generation and then reads. Its flags and its timer gave way to [one table of run states](one-table-of-run-states.md).

## The problem

A clean stop and start with no traffic reported 321 `switch_failure` drops, and a counter fell from 376 to 316. Ctrl-C
killed every process at once, so the next leader rightly saw a crash of every switch: counts that had not been
reported were gone, the balances of the open generation did not add up, and every register was empty.

A restore had the same root. It brought back the backup's picture of the nodes along with what was acknowledged. On a
fabric that lacked one of those nodes the leader crashed in a loop, and on a running cluster it froze.

## Options

| | for | against |
|---|---|---|
| Each node writes itself to its disk, and resumes with the same boot | Needs no leader | A disk that is put back later replays old registers under a boot that the leader trusts. Nodes have no disks today, which is why they can never be stale. |
| Read counters and registers under traffic, and then kill | Ten lines | Whatever crosses between the read and the kill is lost or counted as a failure. It would pass a test with no traffic. |
| **Close every generation, then read** | Closing already proves that nothing is in flight, and already yields final counters | Needs a leader and a quorum |

We chose the third, and built neither of the others. A stop is a deletion that keeps the release, so it adds no message
to the forwarding protocol. Only the way back is new: a generation may bring the cells that its registers start with.
Owner and standby both get them, since a crash of the owner before the first packet would otherwise lose them.

A restore is now the second half of the same thing. It keeps what was acknowledged, drops all that the backup says of
nodes, and takes a serial above the store's that it replaces. So it works on a running cluster, and the gate can check
it against a fabric beforehand.

## Wrong guesses

- Keeping `serving` set across the stop seemed natural. The planner then routes at once through copies that are not
  loaded, and strands every flow. Starting as a first version does is simpler, but a paused deployment must not come back
  on the version that its pause holds back. It comes back through `interim`, which exists for moving a paused one.
- The saved cells were dropped as soon as a generation had them. On a loaded machine that generation flipped with one copy,
  and a crash of it emptied a register that had been confirmed as saved: one run in eight. They now stay until there is a standby too.
- Our own test harness sent SIGTERM and then closed standard input, which counted as a second signal and cut the stop short.

## Damage

The store trusted a blob's name: a put of something that it listed was skipped, so no put could heal, and a backup copied
whatever was there. A put now reads back what it would skip, which costs an edit one concurrent read for each unchanged
segment. Remembering which blobs had been verified in this term would save those reads, but rot comes later than
verification, and the leader's cache would hide it until the next leader needed the blob.
