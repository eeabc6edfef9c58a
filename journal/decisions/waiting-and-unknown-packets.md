# Showing what waits and what is unknown, instead of dropping and guessing

**Problem.** A status had one place for a packet that had not arrived: `drops`. To fill it within 5 s the leader dropped packets that waited for silent switches, and
added estimates to exact losses. Eight timers and three kinds of probe decided who was dropped when, and packets with a path were still lost.

## Packets that wait

| option | outcome |
|---|---|
| Keep the sweep that finds and the sweep that drops, 10 s apart | Not built. A packet is sure of only 10 s, which a rebuilt copy can miss, and the leader must track each node's confirmations. |
| A standing order, under which a node expires packets by itself | Not built. Packets would expire with no leader. |
| Every group without hops waits, even for a dead switch | Not built. Certain drops would be counted 14 s late. |
| **The node drops only what it has buffered for 14 s, on a leader's order** | Chosen. One comparison holds the invariant, whatever the leader believes. |

Nodes report what they buffer and hold as `waiting`. That replaced the backlogs, the guess of which silent switches are awake, and the reads that waited for drops.

Three things went wrong on the way. Beside a silent rack, repairs followed each other without end, since each generation began to buffer just after the next was laid.
Such groups are now resumed even while they are empty. A deleted deployment kept its VNIs for 14 s, so its waiting packets now go at once. And the simulator aged buffers
twice as fast as real nodes do, since age was counted in retries. It is now in seconds.

## Packets of unknown fate

| option | outcome |
|---|---|
| Take them out of `drops` | Some of them are lost. Every reader who adds up `drops` would miss those. |
| Give them a reason of their own | Only `switch_failure` may be too high, and readers rely on that. |
| Make counts outlive a rack, in memory shared with its supervisor | Not built. It narrows the bound, but not for a machine that dies. |
| **Keep the bound, and say how much of it is unknown** | Chosen. The truth lies between the drops less `unknown_fate`, and the drops. |

A loss is known once its generation is forgotten and no node owes counts. After a source's crash it never is.

Age alone proved too little. A sweep now also needs [an earlier one that found the packet, and its confirmation](../bugs/buffering/returning-controllers-swept-packets-with-a-path.md).

## Packets that move between buffers

`waiting` sums reports of different instants, so it can lack such packets, or count them twice. A cap of `entered` less `delivered` and the drops is unsound: `entered` is up to 2 s older than `delivered`, so under other traffic the cap is below 0.
Signed counts of what a relocation has sent and received would mend flips, but not a cut that heals. They were not built.

Checked by a model that did not write it: **the argument against the cap holds, and is no proof** that the bug must stay.
