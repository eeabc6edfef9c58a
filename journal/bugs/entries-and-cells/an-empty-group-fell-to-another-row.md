# The packets of a row with an empty group took another row

**How it showed.** When the last member left the group of a /16, its packets took the action of a covering /8.

**Cause.** The switch, and the trace, left such a row out.

**Fix.** The row stays and makes a miss. `simple_switch`, by its source, runs no action either. It counts a hit, and
does not say which table comes next. The splitter counts on a hit running an action, so here it is a miss, as
documented. At first its direct counter did not count either. It does now, as `simple_switch`'s does: `test_the_row_of_an_empty_group_counts_a_hit`.

**Test.** `tests/emulator/engine/test_replica.py`,
`test_the_row_of_an_empty_group_makes_a_miss_and_no_shorter_prefix_wins`.

**Cost.** None.

**Found by.** The independent review of what tenants use in 0.3.0.
