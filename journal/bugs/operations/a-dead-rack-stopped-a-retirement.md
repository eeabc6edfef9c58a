# No switch could be retired while one of its tenants' racks was down

**Found by** a model that wrote none of the code.

**Seen.** After 90 s the change still waited for the last counts of a healthy spine, with no reason.

**Cause.** It waited for the closed generation to be forgotten, which waits for the dead rack.

**Fix.** It waits only until the generation has closed. The retired nodes' share of its balance is kept in `retired_balance`.

**Test.** `test_a_switch_is_retired_beside_a_dead_rack_and_the_count_of_losses_stands` in `tests/rollout/test_departures.py`.

**Cost.** One more stored number for each generation.
