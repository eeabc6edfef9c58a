# An edit of a large table stalled another tenant for 9 s

**Found by** a model that wrote none of the code, on six unmodified `simple_switch_grpc`.

**How it showed.** A tenant with 30,000 rows changed ten in its file, twice. Another tenant's packets waited 6 to 9 s, and with more rows some were lost.

**Cause.** The old version's rows were deleted without a pause, because their numbers could be taken again at once. BMv2 searches its list for each row, and the agent did nothing else meanwhile.

**Fix.** All of a segment's rows go through one ordered queue, so a number's next use follows its deletion. The queue is written 100 rows at a time, between the agent's other work, and rows are encoded only then.
Rows with equal calls share one, which nearly halves the rows of this case.

**Test.** `test_the_rows_of_an_old_version…` in `tests/stock_agent/test_device.py`. In the finder's case the other tenant's packets then waited 0.4 s at most.

**Cost.** A tenant's write waits behind the rows of its own edit. An edit of entries still writes the whole table again: both edits were live after 32 s.

**Left open.** In a second run, the same four cores also ran two test clusters. The other tenant lost nothing and waited up to 2.9 s, but the edits were not live after 163 s.
The cause was not found. One guess is that a load which outlasts its deadline is cancelled, and then starts again from its first row.
