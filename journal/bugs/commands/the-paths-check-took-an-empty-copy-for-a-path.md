# The check of paths took an empty copy for a path

In 0.3.0, `tests.simulator --paths` demanded the delivery of every packet that could reach *a loaded copy* of each segment. It now also asks for a switch with the
register's latest cells, while any living switch has them. A review called that looser.

**Why the old check was wrong.** Let a register's owner and standby be paused, and a third copy be loaded. To deliver, the third must run the packet on empty cells.
Then the packet does not see its flow's earlier writes, although nothing has crashed, and that is promised. The old check demanded exactly that, and 0.3.0 met it by
[erasing the register](../registers/pause-erases-registers.md). Nor can the packets be kept until the holders wake, since those may never, and a loss must be counted within 5 s.

**What keeps the new one strict.** Only a packet whose every path lacks the cells is excused. It must be counted, as all are. And the excuse is void if the register's count then
goes back after all, to zero or to a stale standby's: the run fails. Once all holders are killed, an empty copy is a path again.

**It also took a stale standby for a path**, since it compared only the epochs of cells. In seeds 5300190 and 5200111 a standby was paused, its owner wrote on and was cut off,
and the standby woke first. It had 30 of 36 writes in one, and 2 of over 30 in the other. To deliver through it would lose those with no crash, so the leader was right to wait.
A switch now does not count while it lacks writes that were made when it was out, and that a living switch has. One that merely trails its owner still counts.

Seed 5100358 is [a bug of the system](../registers/flows-wait-for-an-owner-that-never-got-its-cells.md), and the check still fails it.
