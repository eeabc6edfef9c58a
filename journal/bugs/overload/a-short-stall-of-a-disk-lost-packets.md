# A short stall of a disk lost packets

**Found by** a model that wrote none of the code, before any release had it.

**How it showed.** A cluster's one machine had its disk frozen for 3 or 5 s, as for a snapshot. Each time, 117 to 150 packets of a deployment with a register were lost as `switch_failure`, of 1,000 a second, and some came late. 0.7.0 lost none.

**Cause.** [An earlier fix](a-stalled-disk-stopped-flows-with-a-backup.md) had a switch that waits for its disk fenced after 0.9 s. That loses what it has been sent. On one machine it gains the register nothing, since the standby waits for the same disk.

**Fix.** The supervisor calls a process working for the first 4 s in which it sees it wait. That word is good for 3 s, so the fence comes after about 7 s, as for a busy machine.

| option | outcome |
|---|---|
| A new `ProcessState` for a wait | Not built. A node of 0.7.0 raises an error at an unknown one, during a rolling upgrade. |
| The ring in `/dev/shm` | Not built. It would stop no switch at all, but a restarted container would lose half a second of writes. |
| **The supervisor times the wait.** | Chosen. Three stalls of 5 s lost nothing. |

**Test.** `test_a_process_that_waits_in_the_kernel…` in `tests/wire/test_process_probe.py`.

**Cost.** Flows that have a backup wait 7 s for it and not 0.9 s, also those of tenants with no register. In 0.7.0 they waited 54 s. A neighbour on another machine could take 7 s already.
