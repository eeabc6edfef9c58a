# A node's crash lost its waiting digests and packet-ins

**Seen.** A documented limit of 0.5.0, which a test asserted: three digests waited on a switch, the switch was killed, and all three counted as `digest_switch_failure`.

**Cause.** The queue's only copy was on the heap of the node's process.

**Fix.** The node logs its queues in a file in memory, which its supervisor holds (`emulator/node/queue_log.py`). Its next process offers them as sealed queues, which the leader stores.
If the leader has counted them as lost by then, it has them released unread. [The decision](../../decisions/what-outlives-a-node.md) says why.

**Test.** `test_digests_that_wait_on_a_switch_outlast_its_crash` and `test_packet_ins_that_wait_on_a_rack_outlast_its_crash_and_come_once` in `tests/p4runtime/test_listeners.py`;
`tests/emulator/node/test_queue_log.py`; `tests/rollout/test_recovered_queues.py`.

**Cost.** One write to memory for each batch of messages, and for each move of a cursor. A log of up to twice the queues' size, and 256 KB. One descriptor in the supervisor for each node that has had a message.
The messages of a node that stays dead count as lost 4 s later.
