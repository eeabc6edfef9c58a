# A backlog of packet-ins crowded digests out

**Seen.** Found by a review of the fixes for load. After pauses of the leader, a primary that read all the time missed about 15 of 4,920 digests, uncounted.

**Cause.** All of a controller's messages had one limit. Packet-ins are fetched whenever there is room, so a backlog of them keeps the queue full, and what else came then was dropped.

**Fix.** Digests, idle time-outs and errors are dropped only if 256 of their own kind, or 1 MiB, are waiting.

**Test.** `test_a_backlog_of_packet_ins_leaves_digests_a_bounded_room` in `tests/p4runtime/test_fetching.py`.

**Cost.** Up to twice as much waits for a controller that does not read.
