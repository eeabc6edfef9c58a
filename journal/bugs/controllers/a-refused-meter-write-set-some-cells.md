# A refused write to all of a meter's cells set some of them

**Seen.** Found by a model that wrote none of the code. A version that grew a meter from 4 to 8 cells was held. An update with no index got `FAILED_PRECONDITION`, and cells 0 to 3 had its rates.

**Cause.** It was carried out as one update for each cell, and those succeeded or failed one by one.

**Fix.** The parts of an update that come behind a rejected part are left out. The last cell goes first, so if any cell does not fit, none is set.

**Test.** `test_a_refused_write_to_all_of_a_meters_cells_sets_none` in `tests/p4runtime/test_finer_points.py`.

**Cost.** None.
