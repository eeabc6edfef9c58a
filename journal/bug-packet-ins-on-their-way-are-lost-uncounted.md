# Open: packet-ins on their way to a controller are lost uncounted

**Seen.** The list of promises found it among the exceptions in the documents. In one run of the test, a controller that had stopped reading lacked 297 of 2,000 packet-ins
that were counted as `delivered` and as no drop.

**Cause.** Only the endpoint counts. What the leader has fetched from it waits in the stream's queue, which ends with the stream or with the leader.

**Fix.** None tried. The endpoint would have to keep each packet-in until the leader confirms that it has been sent, much as a relay keeps
[packet-outs](bug-packet-outs-vanished-with-the-leader.md). P4Runtime has no acknowledgement, so what is lost in the connection itself can never be counted.

**Test.** `test_packet_ins_that_the_leader_holds_when_a_stream_ends_are_counted` in `tests/p4runtime/test_packets.py` is expected to fail. A change of leader has no test.
