# The check of paths took an empty copy for a path

In 0.3.0, `tests.simulator --paths` demanded the delivery of every packet that could reach *a loaded copy* of each segment. It now also asks for a switch with the
register's latest cells, while any living switch has them. A review called that looser.

**Why the old check was wrong.** Let a register's owner and standby be paused, and a third copy be loaded. To deliver, the third must run the packet on empty cells.
Then the packet does not see its flow's earlier writes, although nothing has crashed, and that is promised. The old check demanded exactly that, and 0.3.0 met it by
[erasing the register](bug-pause-erases-registers.md). Nor can the packets be kept until the holders wake, since those may never, and a loss must be counted within 5 s.

**What keeps the new one strict.** Only a packet whose every path lacks the cells is excused. It must be counted, as all are. And the excuse is void if the register then
starts from zero after all: the run fails with "flows waited for the cells, and then did without". Once all holders are killed, an empty copy is a path again.

**Where it still asks too much.** It sees every switch's cells, and the leader does not. If a new owner is cut off before its hand-over has arrived, the old one still has the
latest cells, and the check finds a path. The leader cannot tell that from a new owner that has got them and written, and waits. Seed 5100358 showed this in one of 500
runs. To go back to the old owner on a guess would lose writes.

It also compares only the epochs of cells. In seed 5300190 a standby was paused, its owner was cut off a second later, and the standby woke first. The check finds a path
through it, while the leader waits for the owner, which ran for that second alone. Three of about 1,350 seeds failed in these two ways. The check was not loosened for them.
