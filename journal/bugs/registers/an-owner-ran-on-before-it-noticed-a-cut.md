# An owner let out packets before it noticed a cut, and their writes were lost

**Seen.** The promise check found it in each of its runs on several machines: counts of the first 1.3 to 1.9 s of a cut were used again,
with no crash. It was reported in `register_losses`.

**Cause.** Packets left their owner at once, and nothing told it whether its writes had arrived. A rack on its own side of the cut was
served until the silence had been noticed. Then the standby took over without those writes.

**Fix.** Packets wait at a gate until the standby has sent a receipt for their writes (`forwarding/machine/receipts.py`), and so does the
answer to a controller's write. An owner whose receipts are 0.3 s overdue holds its packets unrun. If it is replaced, it drops what waits at
its gate. A faster notice of the cut would only have made the loss smaller. This replaces the early writes, which sent the cells ahead of
the packets and asked for no answer.

**Test.** `test_no_write_is_lost_before_an_owner_notices_a_cut` and the five after it in `tests/forwarding/test_standbys.py`, and
`test_a_packet_leaves_its_owner_only_once_the_standby_has_its_writes` in `tests/emulator/node/test_traffic.py`.

**Cost.** A segment with registers delays its packets by a round trip to its standby, and by up to 10 ms more under load. They wait for
about a second when a standby or a relay falls silent. An owner that is replaced loses up to 0.3 s of packets, which are counted. The
changelog has the processor time.
