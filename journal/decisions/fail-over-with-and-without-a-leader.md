# A holder goes on by the arbiter's vote, and does not wait for a leader

## The problem

[Terms](terms-and-an-arbiter.md) need a third voter for each register, a second route between its holders, and the states
of a vote. A simpler rival has none of those: only a leader's commit changes a register's owner, or lets it go on without its
standby. The store is then the third voter. Both are safe, so the choice rests on how long flows stop.

## What was built

The rival is commit `e5e8c41c`, and `61ac14c8` takes it back. It is the code of terms with one rule changed: the arbiter
votes only in a generation that a commit has superseded. That gives the rival's timing, and none of its simplicity.

A first try had an arbiter that never voted. Flows then never returned, with a leader or without: a standby that reaches
its arbiter waits for the vote before it closes, and the next generation waits for that. It measured a hang, not the rival.

## Figures

`benchmarks.failover`, on a quiet machine of 32 cores, the two commits in turn, three runs each. Six network namespaces are
the machines, with etcd. Three racks each send 500 packets a second to one cell. The figure is the longest gap between
two deliveries at a rack that is not cut off, in ms, as the range of the runs. Each failure lasts 6 s.

| failure | with a leader: vote | rival | with none: vote | rival |
|---|---|---|---|---|
| the owner is killed | 21–27 | 215–221 | 13–15 | until it ends |
| the standby is killed | 17–30 | 212–219 | 16–20 | until it ends |
| the owner is paused | 1,069–1,077 | 1,475–1,674 | 1,965–1,987 | until it ends |
| the standby is paused | 1,069–1,225 | 1,199–1,365 | 1,083–1,257 | until it ends |
| the owner's machine is cut off | 1,031–1,072 | 2,234–2,249 | 1,944–1,978 | until it ends |
| the standby's machine is cut off | 1,158–1,335 | 2,065–2,282 | 1,015–1,331 | until it ends |

Neither gave a count twice, in any of the 72 cases.

## The choice

The vote. The rival misses both targets even with a leader: 200 ms after a kill, and 2 s after a cut. The deployment here is the
smallest, and the leader has nothing else to do, so that is the rival's best. With no leader it stops for as long as the
failure lasts, which breaks a promise.

What the vote costs is in [its own entry](terms-and-an-arbiter.md).

## A wrong guess

A silent owner was expected to cost one fence time, 0.9 s, whether or not there is a leader. With none it cost two.
