# A controller kept nodes that it could not reach

**How it showed.** With one controller cut off from its nodes, healthy switches were down, a write got 503 and an edit stuck. With
one cut between two of three machines, 1,000 of 1,000 packets that had a path were dropped.

**Cause.** Nodes moved only when a controller was lost.

**Fix.** A silent node is offered to the other controllers in turn, twice a second. One that gets an answer, with no bid, is given
it. It goes home once its home reaches it again.

**Test.** `tests/control/domain/test_offers.py`.

**Cost.** Two new messages between leader and controller, and two dials a second for each silent node.

**Found by.** The independent review of partitions in 0.3.0.
