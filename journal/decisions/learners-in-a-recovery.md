# A recovery asks the holders of abandoned routes

## The problem

Seed 0 of `python -m tests.simulator --registers`, at f2a9dd61, lost 49 shown writes that a living switch had. A standby was paused, and the owner went on alone.
The leader laid routes with a new standby, which fetched the cells at once. Then the owner died, those routes were abandoned, and the recovery took the old standby's copy.
The loss was reported. Only the holders of committed generations were keepers, so nobody asked the new standby.

## Options

| | cost | |
|---|---|---|
| Treat an abandoned generation's holders as any earlier holders | Routes are most often abandoned because one of their switches fell silent. Flows would then wait for it, though both real holders are well. | not built |
| Take the highest stamp that any switch has reported | A switch that is silent, or whose report is late, is passed over. Nothing makes it keep its cells either. | not built |
| Commit the routes although their owner is dead | It needs all their other switches, and helps only if the leader is quick. | not built |
| **Keep them as learners, and await them only in a recovery** | A recovery waits for a silent learner, even one that never got the cells, until it answers or is given up. | chosen |

A learner is a replica set of one switch, so the nodes need no new rule: a new holder concludes it as it does any other.
The first attempt still failed on that seed. It kept the sets in the order in which they were added, and the search for the latest writes stopped before it came to the learners.

A [review](../runs/a-second-review-of-changed-fault-tests.md) found a second gap. A standby that had restarted, and had fetched the cells again, became no learner, because the current routes still named it.
The register then began from zero. A holder now counts as known only if it had not been written off when the abandoned routes were laid.

A third gap stopped a deployment's flows for good. Routes can be abandoned before a holder has installed them. The leader learns that from its next report, and writes it off. But a recovery that had been laid
meanwhile was still committed, and its owner waited for that learner to finish with routes that it never had. Such a recovery is now laid again. The learner must report before the commit, so the leader always knows in time.

## A mistake of the judge

Seed 3001494 at 4b876728 was no fault of the system. A standby was cut off, the lone owner was killed, and then so was the standby. Every copy was gone, and that was reported.
The judge took a second holder's death for an explanation only if it came first. It now excuses the writes that a later death took, and still wants an earlier failure for the rest.
