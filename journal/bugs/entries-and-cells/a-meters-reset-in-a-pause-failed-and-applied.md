# A direct meter's reset during a pause failed, and was applied

**Seen.** Found by a check of the fixes for the clients. The call got `UNKNOWN`, and the meter stopped limiting.

**Cause.** It came with [each lineage's own rates](a-write-missed-the-serving-versions-own-rows.md). A write could now change only an
older lineage, which the bookkeeping did not expect.

**Fix.** It does now.

**Test.** `test_rates_that_only_the_serving_version_has…` in `tests/p4runtime/test_side_by_side.py`.

**Cost.** None.
