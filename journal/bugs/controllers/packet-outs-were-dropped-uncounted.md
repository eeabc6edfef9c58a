# Packet-outs were dropped, and were in no count

**Found by** a model that wrote none of the code.

**Seen.** Both domain controllers were paused for 6 s, and 40 to 80 of 200 packet-outs never entered. Those that a restarted rack skipped were uncounted too.

**Cause.** The leader gave up after 2 s, whatever was at fault, and only told the stream.

**Fix.** They wait for as long as a controller is silent, and for 14 s otherwise. What is given up or skipped is stored as `switch_failure` and `unknown_fate`
before the relay may forget it. It is never called `no_path`, since a relay may yet send it to the next leader.

**Test.** `test_packet_outs_wait_while_their_way_to_the_cpu_port_is_silent`, and the test before it, in `tests/p4runtime/test_leader_changes.py`.

**Cost.** Once 256 packet-outs wait, the stream's later requests wait behind them.
