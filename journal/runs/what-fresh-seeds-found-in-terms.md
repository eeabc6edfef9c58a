# What fresh seeds found in terms and marks

`python -m tests.simulator --registers`: seeds 1,000,000 to 1,004,999 at 482c5618, and 2,000,000 to 2,019,999 at 97ca5087. Of those, 10 and 37 failed. A seed takes about 0.7 s of a core.

**No seed forked a register, or reordered a flow at one.** The 500 seeds of the test suite had passed, and had shown none of the rest.

| seeds | what the judge said | what it was |
|---|---|---|
| 1001122, 1002149, probably 1003987 | It never settles. | **Mended.** An owner restarted while its arbiter was away, and ignored the pings of streams that it had lost. So the arbiter never voted, the standby never closed, and drains hung. Such a node now answers `broken`. |
| 2007444 | One machine's crash undid writes. | **Mended.** A wave took every switch of the other machines, which left both holders on one. Only a lone holder had held a wave back. |
| 1002569, 1003419 | `replicated` is too high. | **Mended**, and older than terms. A generation that was forgotten booked a paused copier's copies, which then woke and reported them. |
| 2006334, 2009624, 2010139, and four more that were not traced | `replicated` is too high. | **[Mended](../decisions/settling-late-counts.md).** A rack and a copier crashed together, and the one's packets were taken for the other's copies. |
| 1003409, 2001479, 2008299 | 9 to 18 lost packets are not counted. | **[Mended](../decisions/settling-late-counts.md).** A copier dropped a closed generation before it had reported that generation's balance. In two the operator gave up live switches, and in the third a link was cut beside a copier that the leader could not hear. |
| 1002898, probably 2006414 | Flows wait, with no leader. | **Open.** The owner has lost all other switches, but reaches a rack that is its arbiter. It wins the vote, and cannot deliver. |
| 1000124, 2002339, 2004569, 2004994, 2006314, 2007304, 2007519, 2017184 | Packets have not arrived in time. | Copies were still queued on slow links, and deliveries went on. The first guess was a lost wake-up. |
| 1001799, 1004726, and six more of that wording | A holder that was given up was not fenced. | The judge's error: it had become a holder again, and its later loss was reported. The first two pass with the judge mended. |
| 2004223, 2006922, 2007643, 2016074, 2017003 | Writes were undone. | Two or more failures took both holders, and the loss was reported. In three, the register began empty although a former holder still had old cells. |
| 2010907, 2018541 | The simulator raised an error. | **Mended.** It had no port to send from. |
| 2011214, 2014244, 2014779, 2017234, 2017524, 2018929 | Packets have not arrived in time. | Not traced. |

Each mended bug has a scenario that is built by hand, and that fails without the fix. That matters: the seed that showed
[a mixed packet](../bugs/registers/packets-for-the-standby-ran-at-another-entry.md) passed a few commits later, with nothing mended.

## The model of one switch

`python -m tests.p4runtime.one_switch --steps 2000`, with faults, at 17163bac: 24 of the seeds 901,000, 902,000 and so on to 926,000 agreed at every step. Two did not, and are **mended**.

| seed | what differed | who was wrong |
|---|---|---|
| 911,000, step 618 | `discarded_rows` was 2, and the model's 3. The rows agreed. | The model, and the cluster's full merge with it. Both set aside an inserted ternary row that a file gave alike, although its rank kept it a write. A later undo could then bring it back after it was deleted. The short cut for unchanged tables set nothing aside, which was right. |
| 922,000, step 887 | `restored_rows` was 0, and the model's 1. The cluster had a session that had been deleted. | The cluster. A controller had moved the clone from egress to ingress. The short cut looked for the last file's sessions in the ingress table, found none, and took the file to be unchanged. A plain edit that removed the session was ignored likewise. |

Both broke one rule: **the short cut must give what the full merge gives.** It is now taken only where both files give their versions the same rows, and one
function says what a write is, both for finding writes and for setting them aside. The first guess, that the key's width mattered in 911,000, was wrong.

A cluster shows such a fault only if a later undo happens to bring it out. So the model was also held against `merge` alone, comparing rows, their orders and what is
set aside after each edit. That makes about 300 steps a second on a core, where a cluster makes four. Before the fix, 21 of 100 runs of 100 steps disagreed, and after it none of 1,500 fresh ones.
It showed a third breach: a row that was deleted and inserted again, in a table with no priorities, lost its order in the full merge only.
Reading the short cut showed a fourth: a file's row that had no place in a controller's program came back with that file only if some other row had changed.

With the merge mended (1154e56e), the seeds from 3,001,000 agreed for 78,450 steps, until the run was stopped because the code had moved on.
Three of them ended early, with a write of a session that was refused for a minute. A replay passed. Each came just over 600 s after its controller had connected, which was the deadline of the test's own stream.
