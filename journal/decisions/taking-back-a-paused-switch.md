# Taking back a switch that was only paused

> **Superseded in part.** Rebinding stands. The standby's claim, under "Registers", gave way to [terms](terms-and-an-arbiter.md).

**The problem.** A session that ended closed its edges for good. That made "never mix versions" easy to prove, and
made every pause over 0.9 s as bad as a crash until a leader laid new routes. An outside check paused a rack's two
switches for 1.3 s each, in turn, with no leader. Both were healthy again, and the rack was cut off: 24,129 packets
were lost in a minute. When a leader did come, it put every broken link in hold-down, found no route, and dropped
what was buffered: 704 packets that had a path.

## Getting the edges back

| option | why not, or what it costs |
|---|---|
| Let controllers lay routes while there is no leader | A second author of generations, with no store to number them. A blackout takes the controllers too. Not built. |
| Keep the session of a silent neighbour, and only stop using it | A pause would lose nothing at all. But it does not help a connection that was reset, and a woken node would read packets whose tags have since been reused. Not built. |
| Close as before, and reopen entries | Closing runs downstream, so reopening would have to as well, and `CLOSED` would no longer prove a switch empty. Not built. |
| **Edges go down, and are rebound on a new session** | Three messages, and nothing changes on the links. A generation that stands no longer closes behind a dead link. A superseded one does, as fast as before. |

The first sketch had each end offer the generation as soon as it dialled. But an offer is a promise to keep the tags, and a
dial to a paused node takes 2.7 s to fail, so every repair would have waited that long to close. Hence `Recall`,
which promises nothing: a node promises only to a neighbour that it has just heard from.

## Registers

An owner that returns must not run on cells that its standby has overtaken. It cannot simply step down, because the
standby may be the one that is dead. So the standby, on its first packet, floods a claim. That also ends an old
stall: a standby that was sent packets while its owner could still reach it held them until a leader came.

What then happens to packets that head for the old owner was built both ways. The simulator paused nodes and cut links for
up to 6 s with no leader, healed everything, and asked whether all traffic flowed.

| | runs with a flow stuck | route entries of five stateful chains |
|---|---|---|
| No rebinding | 318 of 400 | 442 |
| The owner's neighbours treat its `Run` as dead, and take their bypasses ("forwarding: a lost neighbour that still holds a generation is rebound") | 14 of 400 | 442 |
| **The owner passes them to the standby** ("forwarding: a deposed owner passes its packets to the standby") | 0 of 600 | 459, on no more switches |

I expected the bypasses to do, since they exist and have capacity reserved. But they have no backups. When two owners
had been replaced, the bypass round the first led to the second and ended there. And a rack whose only switch in
service was the owner had no bypass at all. The second design is also less code: neighbours need not know which hops own registers.

Handing the cells back to the owner was not built. It needs a route of writes in each direction, and a rule for packets that
are on their way to either. So after a takeover the segment has one copy until a leader acts.

## The leader

With rebinding, the two outside cases passed. A sweep of the moment of the election, over 120 runs, still found one
packet dropped: a switch woke with it buffered, in a generation that had just been superseded, and all its links were in
hold-down. Hold-down is our own caution and no fact about the fabric, so it now makes packets wait, as reprogramming does.

## After

| | before | after |
|---|---|---|
| two pauses, then a new leader: lost with a path | 704 | 0 |
| two pauses, and no leader for a minute | 24,129 | 0 |

What is sent to a switch in the 0.17 s after it freezes is still lost, and is counted exactly: the two ends exchange their counts as they rebind.

**Still open.** A leader that outlasts the pause lays routes without the node. If it then dies before the node wakes, nothing
can take the node back until the next one comes. For an endpoint, that cut off its rack, [until it was kept in the routes](a-returning-endpoint.md).

Of 2,500 leaderless runs, one dropped two packets. They were half processed when the deployment flipped to other segments, and
then met two failures. A superseded generation does not rebind, and only their own build could have finished them. They were
counted as `no_path`, which their flow was not, and are now a `switch_failure`.

## Details that forwarding.md leaves out

These hold as of 0.7.0.

### Rebinding

A node that was only paused or cut off still has its generations, and carries them again **with no leader**. The two ends of a broken link keep dialling each other.
On a new session, each promises that its tags still mean what they did, and packets flow once both have promised. A node that has restarted, or has left the generation behind, makes no such promise (`rebinding.py`).
