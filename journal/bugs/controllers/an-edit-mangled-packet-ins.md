# An edit of the controller's headers mangled packet-ins and packet-outs

**Seen.** Found by a check of the clients. Each edit that widened `packet_in` gave the controller 10 to 15 packets whose payload was cut at
the other version's place.

**Cause.** The leader took frames apart, and made them, by the version that served at that moment. Frames wait at the endpoint, and the flip
reaches that at another moment.

**Fix.** A packet-in comes with the generation and the version that made it. Packet-outs name the routes that they were made for. If the
port has others, the endpoint names those, and the leader makes the frames again.

**Test.** `test_an_edit_of_the_controllers_headers_mangles_no_packet` in `tests/p4runtime/test_packets.py`.

**Cost.** One more message for a stream's first packet-out, and after each flip.
