# A drain of a full fabric goes ahead of its spares

Superseded after 0.7.0 by [one set of rules for what planned work may take](one-set-of-rules-for-backups.md). The spares now move before the grant.

## The problem

A drain of 20 of `full-shared`'s 304 switches takes about 55 copies of 45 deployments, and 14 switches are idle. All moved at once. They loaded 52 switches, which cannot all be out together,
and the drain took 12 s. On `full-packed` the room does not exist, and the simulated drain had not been granted when it was stopped. Yet a drain needs room only for a *cornered* segment, which would lose every copy. It has up to three of those.

The figures are from `benchmarks.control.fullness --drain SEED`, in single runs on a shared machine.

## The decisions

| question | chosen | what lost, and why |
|---|---|---|
| When does a drain not wait for spares? | On a crowded fabric, if it takes more copies than there are idle switches. | Always. With idle switches all copies move in one outage, and to wait keeps every segment on two. It replaces a timer of 6 s, and the carving of moves to keep switches idle. |
| What does a cornered segment get? | Its `min_copies`, in a release that lacks the spare. | Keeping a drained copy in the release as its spare. That needs no new kind of release, but the deployment that gives way needs one anyway. |
| And if there is no room? | The place of other deployments' spares, the fewest first. They flip to a release without them, which takes no outage. | Carving first. It takes 0.8 s a try, and a move may add no byte. |
| Whose spare may go? | A segment's without registers, above its `min_copies`. | A register's standby. Its cells would need a standby elsewhere, on a fabric with no SRAM left. |
| When are the switches claimed? | Together, once the cornered segments have moved. Those who cannot ride it out detour during that outage. | Each as soon as it is free. The riders then get fresh routes while the cornered still move: 130 generations before the last grant against 48, and 4.8 s against 4.2. |
| If a switch cannot go without its spares' moves? | It waits for them, and is tried again. | Showing it as `blocked` meanwhile. |
| How are spares rebuilt? | Each is placed once, and one at a time gets the long search. A move ends with its maintenance. | As any move. Forty waited in line for the same room, ahead of every edit, and went on after the switches were back. |

## The gains

| a drain of 20 | `full-shared` | `full-packed` |
|---|---|---|
| before | 12.0 s | not granted |
| ahead of the spares, with displacement | 3.1, 0.9, 3.3, 2.7 s | 4.2 s |
| and detours during the outage | 2.3, 1.2, 2.5, 2.0 s | 2.9, 2.7, 1.2, 2.1 s |

Four drains of `full-packed` in a row, 7 s apart, took 1.2, 1.1, 1.0 and 2.6 s. With outages of 25 s, a drain of `full-shared` with a cornered segment takes 26 s.
That run showed a fault: routes that had left a spare early were laid again and again, since a usable copy seemed to be missing from them. It took 907 generations, and now takes 111. No small test reproduces it.
[edits-in-place.md](edits-in-place.md#on-a-real-cluster) has a real cluster's figures, from before that fix.

**The cost is redundancy.** At the grant about 50 segments of `full-shared` have one copy, and 5 after 10 s. Before, that was 12, and 2 after 5 s. On `full-packed` about 65 have one, and most stay so until the drain ends.
If that copy fails, its flows have no path, and their drops are counted. `min_copies: 2` prevents it.

## Details that capacity.md leaves out

These hold as of 0.7.0.

### A drain of a full fabric

Usually a drain waits until all copies on its switches have moved. If they outnumber the idle switches of a [crowded](../../docs/design/placement.md#on-a-crowded-fabric) fabric,
it waits only for the **cornered** segments, which it would leave with fewer than their `min_copies`. No packet is lost either way.

| a segment that | what happens |
|---|---|
| keeps its `min_copies` | The switches are granted, and its spare is rebuilt afterwards. Until then the deployment is `degraded`. If there is no room, its status says why, and the search goes on. |
| is cornered | It gets just its `min_copies` first, in free room or else in the place of another deployment's spare. That deployment keeps its own `min_copies`, and gets its spare back when there is room. A register's standby is never taken. |
| still finds no room | The search for room gets its full time, and may add no byte. If it fails, that switch is `blocked`. |
