# Packet-outs vanished when the leader changed

**How it showed.** With a frozen leader, several hundred of 1,500 never arrived, with no count and no error.

**Cause.** The relay forgot what it had sent.

**Fix.** Packet-outs are numbered. The relay keeps up to 1,024 until a leader confirms them, and sends the rest again to
the next. The endpoint passes over numbers that it has had.

**Test.** `tests/p4runtime/test_leader_changes.py`, `test_each_packet_out_enters_once_though_the_leader_dies_with_some`,
and `tests/emulator/node/test_cpu_ports.py`.

**Cost.** A small message back to the relay for each batch of packet-outs.

**Found by.** The independent review of writes in 0.3.0.
