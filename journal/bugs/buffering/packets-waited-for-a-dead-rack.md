# Packets waited for a rack that was known to be dead

**Found by** a model that tested the real system after [the change to sweeps](../../decisions/waiting-and-unknown-packets.md), and wrote none of it.

**Seen.** 22 s after a rack was killed, `waiting` was 1,410 and `no_path` 650, of 1,700 that were due.

**Cause.** A generation's `gone_endpoints` are fixed as it is laid. The repair came before word of the death, and that word laid no routes.

**Fix.** Routes that invite a rack as silent have lost a part once it is gone, and are renewed.

**Test.** `test_nothing_waits_for_a_rack_whose_death_is_known_only_after_the_repair` in `tests/rollout/test_waiting_packets.py`.

**Cost.** One more generation for each deployment with a port there.
