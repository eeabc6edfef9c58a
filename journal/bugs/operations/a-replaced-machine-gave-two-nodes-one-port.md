# A replaced machine gave two nodes one port

**Seen.** A change was `done` while its new switch died at each start.

**Cause.** The ports of nodes that had yet to start seemed free, and one node's listener passed for the other's.

**Fix.** Ports keep off all stored homes. A process has started only once it listens itself (`processes/starting.py`).

**Test.** `tests/cluster/test_added_nodes.py`.

**Cost.** None.

**Found by.** A model that wrote none of the code.
