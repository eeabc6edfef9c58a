# Digests and reads told of writes that were then lost, and a write that failed stood

**Seen.** A review of the receipts named these by reading, and they were then built by hand.

1. An owner that is cut off runs packets for 0.3 s, and drops them once its standby has taken over. Their digests had gone to the controller, and a read of the register showed their writes.
   The standby then gave out the same counts again.
2. A controller's write was made at once, and its answer waited for a receipt. Behind a whole copy that took over 10 s it ended as `UNAVAILABLE`, and stood.

Packet-ins were suspected too. They leave by a next-hop group, and so wait at the gate as any packet does.

**Cause.** Only packets, and the answers to writes, went through the gate.

**Fix.** Digests are withheld in their ring with the lot of packets that made them, and share its fate. A controller's read is answered once the standby has
the cells that it shows. A write is not made before the standby's first receipt.

**Test.** `test_no_digest_tells_of_a_write_that_can_still_be_lost` in `tests/forwarding/test_standbys.py`, and the last two of `tests/emulator/node/test_orders.py`.

**Cost.** In a segment with registers, digests and reads take a round trip to the standby longer, and wait while that is silent. The digests of packets that
a replaced owner drops are lost with them. A write is still of unknown outcome if the standby falls 10 s behind just as it is made.
