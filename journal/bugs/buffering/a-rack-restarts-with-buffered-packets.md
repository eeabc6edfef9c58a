# A rack restarts with buffered packets

> **Open.** `tests/simulator/test_ports.py` has both cases as expected failures.

With other draws of its storm, the simulator's world of moving ports lost packets in 3 of 79 runs, although no node failed. Two were traced. In both, an upgrade restarted a rack that still had
packets in the buffer of an ingress entry. `send_backlogs` left them there, and they ended with the process.

| lost | where they were |
|---|---|
| 20 | They had waited for up to 2.3 s, and their routes had no copy of a segment in service. Two switches were out of the controllers' reach. The rack was told to restart all the same. |
| 4 | They came in as the rack left, 0.2 s after a detour was decided, and their group had next hops. Why they were buffered is not known. |

`hardware/restarts.py` keeps a deployment's racks from restarting together, and waits for its routes to be at rest. It does not ask whether the rack itself buffers anything.
Asking would mend the first case, with a limit so that a stranded flow cannot block an upgrade for ever. A report is always a little old, so the second needs the rack to send on, or hand over, what it buffers.
Neither has been tried.
