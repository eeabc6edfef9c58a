# A busy controller lost packet-outs

**How it showed.** Behind `tasuki connect`, a primary with a backlog of packet-ins sent 12,000 packet-outs, and the leader was killed. 3,266 never entered, and nothing was counted.

**Cause.** Confirmations shared a stream with packet-ins, and the relay stopped reading it while its controller was behind. To avoid a deadlock it took packet-outs as confirmed after 2 s.

**Fix.** Flow control moved from HTTP/2 to the relay's acknowledgements. A leader sends no parcel while 1 MiB is unacknowledged, so the relay always reads on, and only a confirmation frees a packet-out. Errors and idle time-outs travel in parcels too. The count of bytes is one more position, so a relay of 0.7.0 acknowledges it unchanged. Waiting without the window would have stalled a controller that only sends, and a second stream for confirmations needed a new protocol.

**Cost.** A relay holds up to 1 MiB and one parcel for a stream, where it held three parcels. Each change of leader may add a window. At 16 MiB it stops reading, which delays packet-outs and loses none.

**Test.** `tests/p4runtime/test_slow_controllers.py`, `test_a_relay_hears_confirmations_behind_all_that_its_controller_has_not_read`.

**Found by.** A model that wrote none of the code.
