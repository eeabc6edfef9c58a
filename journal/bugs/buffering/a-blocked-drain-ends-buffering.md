# A blocked drain made a restart drop what it would have buffered

**Found by** a model that wrote none of the code, on 0.7.0.

**Seen.** A drain with no `allow_drops` named the switch with a segment's only copy, and was `blocked`. That switch crashed, and restarted at once. All 430 packets of its 4.3 s of loading were dropped as `no_path`. With no drain, one or two were lost.

**Cause.** `Situation.reprogramming` leaves out every switch that a drain names, granted or not. So `routing/buffering.py` expected no route soon, and laid routes that drop. But a switch that is being loaded always returns to service, and a drain must claim it anew.

**Fix.** `Situation.returning` has those switches too, unless their drain allows drops. The choice to buffer, and the check whether packets are waiting, use it.

**Test.** `test_packets_are_buffered_while_their_only_host_loads_after_a_crash` in `tests/rollout/test_open_losses.py`.
