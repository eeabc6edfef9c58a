# A packet was passed on stock switches, with no failure

**Found by** `tests/stock_agent/test_rollouts.py::test_a_register_and_counters_are_kept_exactly_through_edits_drains_and_reads[interpreted]`, once, on a machine with four times as many runnable threads as cores.

**Seen.** Of 8,443 packets, number 2,048 arrived behind the next seven. The register had met all in order.

**A wrong guess, which was a bug too.** While a link is silent, the switch gives its packets to the agent. When it answers again, the agent closes the entry, waits for those packets, and lets the switch send again. But the wait
covered only packets that the agent had injected. One that came by a cable, and was on its way to the agent, could be passed. A test in memory showed that at once.

**How the cause was found.** To see that race in real processes, a relay's agent was paused 40 times for 0.55 s, and the owner's was stuttered after each. One packet of 5,632 was passed, and it was number 2,048 again.

**Cause.** Stock switches had no part in it. The test's frames have 14 bytes, and end in their serial number, so number 2,048 has the EtherType of IPv4. A rack delivers each IP flow from one of several sockets, each with a train of its own, and keeps all other frames in order.
It took that frame for IP by its EtherType alone, while the flow's hash, which wants a whole header, did not. The frame could be passed whenever it left in one batch with others, which at 100 packets a second takes a starved machine.

**Fix.** One function in `native/flows.c` says whether a frame has a 5-tuple. And an agent's wait covers the order that closes an entry.

**Tests.** `tests/emulator/node/test_delivery_order.py` and `tests/stock_agent/test_order.py`.

**Cost.** A write of rows that follows a change of an entry waits for one more round trip to the stock switch.
