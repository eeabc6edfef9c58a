# Nothing told the guesses in `switch_failure` from real losses

**Found by** the promise check, and by a model that read the code and wrote none of it.

**Seen.** After a rack's crash, packets that had been delivered counted as `switch_failure`, like those that were lost.

**Cause.** Upper bounds from silent nodes, crashed sources, restores and unread trains went into one figure with exact losses.

**Fix.** Each bound [also counts as `unknown_fate`](../../decisions/waiting-and-unknown-packets.md). The bounds themselves are as wide as before.
The queues of a node that the operator has given up, and the gap for a rack on a machine that is off, are now booked as a dead node's are.

**Test.** `tests/rollout/test_waiting_packets.py`. The simulator checks at each save that the known drops never fall, and in the end that they are true.

**Cost.** None.
