# A new primary lost its first packet-in

**How it showed.** A packet sent after a take-over was complete never came, and was not counted.

**Cause.** The old stream's fetch still waited at the endpoint, and took it.

**Fix.** A fetch that has waited takes nothing. It only returns, and a stream that is still there fetches again.

**Test.** `tests/emulator/node/test_cpu_ports.py`, `test_a_fetch_that_was_waiting_leaves_a_packet_for_the_next`.

**Cost.** The first packet-in after a lull takes one more round trip between the leader and the endpoint.

**Found by.** The independent review of writes in 0.3.0.
