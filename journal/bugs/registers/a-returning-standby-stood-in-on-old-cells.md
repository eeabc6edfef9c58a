# A switch that became a standby again stood in on the cells of its earlier stint

**Seen.** A check of the forwarding fixes drained a standby, undid that at once, and paused the owner at the flip. Counts began again from 1, and idle cells fell for good.

**Cause.** A standby that had yet to get its owner's cells ran on any that an owner had once had. This one still kept those from before the drain. No `Ahead` told it
otherwise, since the owner had been in touch with another standby.

**Fix.** Such a standby needs a stamp of the generation just before. Otherwise it buffers its packets, until it has its owner's cells or a leader lays new routes.

**Test.** `test_a_standby_does_not_take_over_with_cells_from_an_earlier_time_as_standby` in `tests/forwarding/test_standbys.py`.

**Cost.** If an owner dies in the second of two flips, before it has begun in the first, its flows wait for a leader.
