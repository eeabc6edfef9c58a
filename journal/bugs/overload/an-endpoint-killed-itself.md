# One stalled switch made its endpoint kill itself

**How it showed.** A leaf ran slowly and then stopped, while a tenant sent 1.9 million tiny packets a second. The endpoint
died by its own watchdog, and the rack's other tenant lost a third of its packets.

**Cause.** Turning to the backup made a Python object of each waiting packet, in one turn.

**Fix.** Whatever waits is kept in pieces of 16 KB, each from one next-hop group. Two native functions, with twins in
`PacketLoop`, cut a batch into pieces and readdress one. Outboxes, holds and buffers never look at single packets.

**Test.** `test_python_does_nothing_for_each_packet_that_waited_for_a_dead_link` in `tests/forwarding/test_outbox.py`.

**Cost.** One more copy of each packet that has to wait.

**Found by.** The independent review of the packet engine in 0.3.0.
