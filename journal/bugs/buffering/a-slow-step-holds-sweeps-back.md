# A slow step of the planner holds sweeps back

**Found by** a model that made [loosened checks](../../runs/tightening-the-checks-of-waiting.md) strict again.

**Seen.** While a step waited for a worker, 25 of 60 packets with no path had been dropped after 20 s. The others were shown as `waiting`.

**Cause.** A sweep is stored state with a serial, and only a step gives out serials.

**Open.** No fix was built. To drop the step whenever a sweep is due would let no slow rehearsal end. Sweeps would need numbers of their own, and to be saved as counts are during a step.

**Test.** `test_packets_with_no_path_are_dropped_within_20_s_while_a_step_waits_for_a_worker` in `tests/rollout/test_late_counts.py`, expected to fail.
