# An upgrade reordered flows that were riding out an outage

**Seen.** By the promise check, on real nodes and with no failure. A spine came back from a reprogramming as a rack restarted. 31 packets waited 3.5 s, until the next flip, and were counted as late.
Seed 7940040 of the simulator's `--ports` had shown the like, and its change of leader was taken for part of the cause.

**Cause.** A flow returns from its backup behind a barrier, which waits with the packets that the last leaf buffers for the rack. The repair was laid while the spine still counted as away, so it resumed only the backup's leaf.
That answered the barrier. The packets behind it then took the usual way in the old routes, to the rack's other leaf, where nothing resumed them. It takes a restart that ends within 0.1 s of the return.

**Fix.** A rack is not told to restart while one of its deployments has a ride, just as in a flip. Rides in a row could then starve it. So once it has waited 15 s, its deployments get detours instead,
and a ride that is overdue for fresh routes no longer counts.

To hold back only the switch's return was rejected: the repair comes after the rack is back, and after a real failure that switch may be the only way left.

**Test.** The last two tests of `tests/rollout/test_port_order.py`. The promise check's run was not repeated for it.

**Cost.** A rack may restart some seconds later. One that crashes amid a ride can still have its packets passed, and they count as late.
