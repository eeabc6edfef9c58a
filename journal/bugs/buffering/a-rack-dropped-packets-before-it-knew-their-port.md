# A rack dropped packets before it knew their port

**How it showed.** A paused endpoint threw away 100 of 100 packets on a live version's new VNI as it woke, and one that restarted
with no leader 300 of 300. None was in the tenant's drops.

**Cause.** The datapath read its sockets before the invitation or the config came, and counted `unknown_vni` for nobody.

**Fix.** An endpoint keeps such *strays* (`forwarding/machine/strays.py`) until its first config, for 20 s if the config names
their VNI, and otherwise for 2 s. They enter when the port opens. Those that expire, or whose senders were not checked by the
present rule, count as the tenant's `no_path` if it is known whose they are.

**A bug of the fix.** The promise check then saw three packets of a flow overtaken as a port opened. They were still in the common
socket when the port got its own. That socket is now emptied at that moment, and when the rules for senders change
(`test_datagrams_that_came_before_their_port_had_a_socket_enter_first` in `tests/emulator/node/test_hosts.py`).

**Test.** `tests/rollout/test_late_ports.py`.

**Cost.** Up to 16 MB on an endpoint. `unknown_vni` is counted 2 s later, and a packet sent up to 2 s before its port opens is now
delivered.

**Found by.** The independent review of forwarding in 0.3.0.
