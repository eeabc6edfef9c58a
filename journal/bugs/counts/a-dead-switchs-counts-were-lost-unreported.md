# The counts of a switch that stayed dead were lost unreported

**Seen.** A check of the data plane killed a switch that had counted 200 packets since its checkpoint, and did not restart it. The cell fell to 0,
with no rise in `losses` and no event.

**Cause.** The loss was booked only when the switch reported a new boot, or left the fabric.

**Fix.** It is booked as soon as the switch is known to be dead. Its tally says so, lest the restart book it again.

**Test.** `test_a_switch_that_stays_dead_is_reported_at_once_and_not_again_when_it_restarts` in `tests/rollout/test_counters.py`.

**Cost.** None.
