# Packets that are late beside one failure

## The problem

Three of 2,500 fresh `--registers` seeds had packets that took over 1.5 s beside one failure. None was lost. We expected one cause. A trace of each late packet's hops showed three.

| seed | where the packets waited | why |
|---|---|---|
| 5001459 | At the gate, 0.4 to 0.7 s each time, for two registers and two passes | The owner's writes stood behind its own packets on a slow link. That link was idle in 23% of its turns meanwhile. |
| 5000689 | Unrun, at the new generation's owner, for 1.8 s | The old generation still had a queue on a backup, whose link was full in 93 of 96 turns. That backup first tries the paused owner by another link, and then turns back. |
| 5002018 | Buffered at the owner, until the cut healed | Three of its links were cut, among them a port's hop and that hop's backup, and there was no leader. |

## The options

Any change reshuffles a seed, so a seed that passes proves nothing. Each option was therefore turned on only as the failure began, and each failure was run with 30 other timings.

| option | timings that fail, of 30: 5001459 | 5000689 | 5002018 |
|---|---|---|---|
| **none** | 7 | 28 | 30 |
| all links fast, to check the causes | 0 | 0 | 30 |
| writes and receipts pass their deployment's queued packets | 1 | 27 | 30 |

The last was built, as the commit "forwarding: let a register's writes pass its queued packets". It is safe, since a stream has a route of its own, so that no rule rests on its order among packets.
But seed 9 of the test suite then failed in the same way: in 3 of 8 timings, against 1 of 8 without it. Our guess is that quicker receipts mean more exports, which take more of the slow link.

For the third kind, 200 seeds each had some links of one switch cut for 6 s, with no leader.

| option | seeds whose flows wait | seeds that lose packets sent over 1 s after the cut |
|---|---|---|
| **none** | 27, each with two or more links cut | 2 |
| a source takes its backup as soon as its hop refuses (one line in `Vertex.next_hop`) | 2 | 10 |

That turns waits into losses, since what is buffered behind the hop is then overtaken. Nor does it mend 5002018, whose owner still reaches its other port and refuses nothing.
To have such an owner yield would mend about one of those 27 seeds, and was not built.

## The choice

Nothing changes. Each option only moves the wait, or turns it into a loss. The three stay [open](../bugs/buffering/waits-that-have-tests.md), and the judge is as it was, so about one fresh seed in a thousand fails.
8201514 is another like 5001459, with three passes. The judge asks for more than the promises do: it calls several cut links of one switch one failure, and its links are slower than the leader is told.

The attempt did reshuffle seed 136 into [a recovery that never ended](learners-in-a-recovery.md), which is mended.

## Wrong guesses

- That the judge undercounted how full the link of 5001459 was. Its 44 turns of 57 were exact.
- That passing the packets mended 5002018 too. The seed had only drawn another failure.
- That 8208194 was stuck. Its only link was full from before the failure, in every turn, and its packets all arrived.
