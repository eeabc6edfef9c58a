# Packet-ins on their way to a controller were lost uncounted

**Seen.** The list of promises found it among the exceptions in the documents. In one run of the test, a controller that had stopped reading
lacked 297 of 2,000 packet-ins that were counted as `delivered` and as no drop.

**Cause.** Only the endpoint counted. What the leader had fetched from it waited in the stream's queue, which ends with the stream or with
the leader. A role that was passed over for being slow was not counted either.

**Fix.** The endpoint now lends what it gives. The leader says how many packets of each loan some primary has missed, or that they still
wait, and the endpoint counts those as `cpu_unread`. A loan of which it hears nothing for 3 s counts whole. P4Runtime has no
acknowledgement, so what is lost in the connection itself can never be counted.

**Test.** `test_packet_ins_that_the_leader_holds_when_a_stream_ends_are_counted` in `tests/p4runtime/test_packets.py`, and the tests of
loans in `tests/emulator/node/test_cpu_ports.py`.

**Cost.** One more message for each fetch. A leader that dies can leave its last fetch counted although it was sent.
