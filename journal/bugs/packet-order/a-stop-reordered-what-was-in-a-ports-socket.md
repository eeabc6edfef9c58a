# A stop and start ran a flow's packets out of order

**How it showed.** A flow went on through `cluster stop` and `start`. In 6 of 8 stops, what was sent as its port closed met the register out of order.

**Cause.** When a port goes, its VNI is turned to the common socket. That one was read first, while the port's own still held earlier datagrams.

**Fix.** A socket is emptied at the moment when it loses its port.

**Test.** `test_datagrams_that_were_in_a_ports_socket_as_it_went…` in `tests/emulator/node/test_hosts.py`.

**Cost.** None.

**Found by.** A check of the core promises.
