# A gNMI poll showed the ports from before a live edit

**Seen.** Found by a model that wrote none of the code.

**Cause.** Polls were answered from what the subscription had last noted, which is up to 0.5 s old, and older while a relay has no leader.

**Fix.** Each poll asks afresh.

**Test.** `test_each_poll_finds_the_ports_afresh` in `tests/p4runtime/test_gnmi.py`.

**Cost.** A relayed poll takes a round trip to the leader, and waits while there is none.
