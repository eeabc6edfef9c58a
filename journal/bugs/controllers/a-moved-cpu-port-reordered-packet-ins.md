# A moved CPU port reordered packet-ins

**How it showed.** A controller had a backlog when an edit moved the CPU port. About 4,000 of one flow's 10,000 packet-ins came after a later one.

**Cause.** A stream worked out once, as it began, which queues go first. It also waited only 10 s for them, however slowly its controller read, and a port that moves back puts older and newer packets in one queue.

**Fix.** Queues are merged by the generation that each packet-in names. One is passed on once every queue that could have an older one has shown a later one, has been empty since, or has not answered for 10 s.

**Cost.** By the polls' periods, about 0.1 s of delay while two racks have routes with the port, and none otherwise.

**Test.** `tests/p4runtime/test_waiting_messages.py`, `test_packet_ins_stay_in_order_while_their_cpu_port_moves_to_and_fro`.

**Found by.** A model that wrote none of the code.
