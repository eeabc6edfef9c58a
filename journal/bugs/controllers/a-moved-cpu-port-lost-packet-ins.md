# An edit that moved the CPU port lost packet-ins

**Seen.** Found by a check of the clients. Each edit that moved the first port to another rack cost about five packet-ins, counted as
`cpu_unread`, though the controller read all the time.

**Cause.** The leader asked only the endpoint of the release that served. What the old routes had left at theirs expired.

**Fix.** It asks the endpoint of each of the deployment's generations, and for 2 s after the last has gone.

**Test.** `test_an_edit_that_moves_the_cpu_port_loses_no_packet_in` in `tests/p4runtime/test_packets.py`.

**Cost.** In such an edit, packet-ins from the two endpoints may pass each other.
