# A restarted rack forgot its ports and their senders

**How it showed.** A rack crashed and restarted while there was no leader. It dropped all the packets of a tenant with `senders`, and what it could not even
read was in no tenant's drops.

**Cause.** Until its first config it had one socket and no filter. The kernel counts drops by socket, and a stray does not keep its sender's address.

**Fix.** An endpoint posts its ports and its rules for senders with its machine's socket keeper whenever they change. A successor that finds no sockets
builds its own from that note, with the filter on before they are bound. If its first config has other rules, the strays are barred as before.

**No fix is possible** for a VNI that the rack has never been told of, or that its supervisor has forgotten in a restart of its own: nobody there knows
whose it is, and the kernel does not say what it dropped.

They were [bounded at 16 MB](a-restarted-rack-keeps-only-16-mb.md) at first.

**Test.** `test_the_successor_of_a_crashed_endpoint_knows_its_ports_and_their_senders` and `test_a_restarted_rack_delivers_the_packets_of_a_tenant_with_senders`, in `tests/emulator/node/test_hosts.py`.

**Cost.** One local message when a rack's ports or senders change. If a VNI changed hands while its rack was dead, what the kernel drops on it before the first
routes is counted for its last user.

**Found by.** A review of the fixes for failures.
