# Lost packet-outs raised no gap

**Found by** reading the argument for a limit.

**Seen.** Packet-outs that died with an orchestrator or a relay were in no count, and `count_gaps` stayed 0.

**Cause.** The store knew of a stream only while its packet-outs had waited for 0.1 s.

**Fix.** A stream's first packet-out puts it in the store, and its orderly end takes it out. Whoever finds it there with no stream reports a gap: at once if it came straight to a leader, and after 35 s if a relay could bring it back.

**Cost.** Two writes for each stream that sends. A stream that has long been idle raises a gap too, since nobody knows what was in its socket. To store every primary would also cover the first packet-out's own few milliseconds,
but would raise a gap at each change of leader for controllers that never send.

**Test.** The tests of gaps in `tests/p4runtime/test_waiting_packet_outs.py`.
