# `tasuki capacity` left out deployments that a loss would stop

**Found by** a model that wrote none of the code.

**Seen.** `stopped` was empty for a machine whose loss dropped 64 of 64 packets.

**Cause.** The report read warnings from the time of placing. Those know of no later move, and name nothing for `copies: 1`.

**Fix.** It reads the present routes' warnings, as the status does, and names any deployment that would lose every copy of a segment.
For `copies: 1` it still does not name a machine that the flows only cross.

**Test.** `test_capacity_names_a_machine_that_has_come_to_hold_every_copy` in `tests/rollout/test_departures.py`.

**Cost.** None.
