# A meter with no rates could not be removed with keep_entries

**How it showed.** The refusal was proven, and named rows of a hidden table that nobody had written.

**Cause.** The rows of cells without rates were taken for the tenant's entries.

**Fix.** They are passed over.

**Test.** `tests/p4runtime/test_keeping.py`, `test_a_meter_that_has_no_rates_can_be_removed`.

**Cost.** None.

**Found by.** The independent review of what tenants use in 0.3.0.
