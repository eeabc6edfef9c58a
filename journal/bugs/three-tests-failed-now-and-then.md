# Three tests failed now and then

Each failed once in several whole runs of the tests. The first two stopped a whole set of fixes from being merged.

| test | cause | fix |
|---|---|---|
| `web/test_truthful_page.py`, a trace and a drained link | It drained whichever link of a route came first. That could be the only link of a register's holder, and [such a drain was refused](planner/a-drain-of-a-holders-link-never-ended.md). | The drain is accepted now. The test takes a leaf's uplink. |
| `cluster/test_counts_of_a_kill.py` | By its counts, it killed a rack between a delivery and the count of it. That packet's fate is rightly reported as unknown. | It waits until the racks' threads sleep. A model that did not write the change found it as strict. |
| `control/domain/test_fencing.py`, a prepared bank | grpcio starts a thread in each fork of a process that has used it. Here an earlier test had. A loader's fork closed that thread's descriptors, and the thread aborted it. Any test with a node in its own process could meet this. | The tests turn that off. A fork then has one thread, where it had two. |

A fourth was a real bug: a short frame whose serial number spelt the EtherType of IPv4 was passed by later ones.

**Found by.** Whole runs of the tests, on idle and on crowded machines.
