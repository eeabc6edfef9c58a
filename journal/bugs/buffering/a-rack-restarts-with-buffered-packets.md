# A rack restarted with buffered packets

With other draws of its storm, the simulator's world of moving ports lost packets in 3 of 79 runs, although no node failed. Two were traced. In both, an upgrade restarted a rack that still had
packets in the buffer of an ingress entry. `send_backlogs` left them there, and they ended with the process.

| lost | where they were |
|---|---|
| 20 | They had waited for up to 2.3 s, and their routes had no copy of a segment in service. Two switches were out of the controllers' reach. The rack was told to restart all the same. |
| 4 | They came in as the rack left, 0.2 s after a detour was decided, and their group had next hops. They awaited the barrier of that detour, and such packets are not reported as buffered. |

**Cause.** `departures.waiting_for` let any rack restart, on the ground that its switches keep its packets. They keep only the packets *for* it. And a rack that was leaving waited for its outboxes, but not for its buffer.

**Fix.** A rack's process ends only once its buffer is empty. The leader orders no restart while a report shows buffered packets, and that wait is the machine's `waiting_for`, with the usual deadline after which it is blocked.
A report is always a little old, so the rack checks too, in the turn in which it stops reading. Until then it serves all its ports, for 10 s at most. That covers the 5 s for which the order freezes its routes, and a repair.

| other option | why not |
|---|---|
| A limit on the leader's wait | It loses the same packets, only later. The operator can end the wait by giving up the silent switches. |
| Hand the packets to the successor, as strays | No wait at all. But they have been counted as entered, so a count that was shown would fall, or no generation's books would have them for a while. Not built. |
| Stop reading first, and then wait | The rack's other tenants would wait in its sockets, which overflow. |

**Test.** Both seeds in `tests/simulator/test_ports.py`, whose racks now stay as real ones do. `test_an_upgrade_waits_for_a_rack_that_buffers_packets_and_says_so` in `tests/rollout/test_fabric_changes.py`,
and `test_a_rack_that_buffers_packets_serves_on…` in `tests/emulator/node/test_leases.py`.

**Cost.** A flow that stays stranded, and busy, blocks the upgrade. A supervisor waits 13 s for a rack that does not end, and no longer 3 s.
