# Demand was shed while another tenant's excess ran

**How it showed.** One tenant sent 400 times its demand to a slow program. Its neighbour, at half its demand, lost about 60%.

**Cause.** Excess got 100 ms for each read of 256 KB, and notices went to whoever had most packets.

**Fix.** Excess gets its 100 ms again only once the node has caught up. Notices go by processor time, and all other deployments
on the node have their excess limited.

**Test.** `test_excess_gets_no_more_time_until_a_links_backlog_is_cleared` in
`tests/emulator/datapath/test_datapath.py`, and `tests/forwarding/test_deferring.py`.

**Cost.** Excess is dropped sooner while a node catches up.

**Found by.** The independent review of the packet engine in 0.3.0.
