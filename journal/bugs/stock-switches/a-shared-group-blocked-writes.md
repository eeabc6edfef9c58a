# Rows that shared a group blocked every write of a group

**Found by** a model that wrote none of the code, on a running cluster. The fix of [large groups](large-groups-never-went-live.md) caused it.

**How it showed.** A file with 1,100 routes to the same 16 next hops was accepted. A write that gave one route two next hops got 409, for "17586 members". 0.7.0 made it.

**Cause.** The switch and the check of files count equal groups once. The checks of writes and of edits counted them for each row.

**Fix.** Those count distinct groups too (`entries/distinct_groups.py`).

**Test.** `test_rows_with_equal_groups_share_their_room_on_a_stock_switch` in `tests/writes/test_large_groups.py`.

**Cost.** A hash for each row with a group, on stock switches only. It was not timed.
