# A packet was dropped as overtaken by other flows

**Seen.** By a model that read the code and wrote none of it. A test in which each packet is a flow of its own then lost packets as `overtaken`.

**Cause.** A register kept only each lane's highest mark.

**Fix.** [A first segment also remembers its flows](../../decisions/order-by-flow.md). For later segments and passes it stays open.

**Test.** `tests/emulator/engine/test_flow_order.py`, and `test_a_stuck_packet_is_not_dropped…` in `tests/rollout/test_late_packets.py`, whose case with a later segment is expected to fail.

**Cost.** A hash and a look-up for each packet of such a segment, and up to 1.5 MB. The effect on packet rates was not measured.
