# A rack moved while packets were on their way to it

**Found by** a model that wrote none of the code.

**Seen.** After a deletion, 74 to 89 of 250 queued packets were lost. An edit that moved the port lost packets too.

**Cause.** A move looked at deployments' releases, and not at generations that had yet to close.

**Fix.** It asks `departures.waiting_for`, as every operation does.

**Test.** `test_a_rack_that_has_lost_its_port_moves_only_once_its_packets_have_arrived` in `tests/rollout/test_departures.py`.

**Cost.** The move waits for the queue.
