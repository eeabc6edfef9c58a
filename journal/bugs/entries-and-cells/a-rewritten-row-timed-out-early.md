# A row that was written again timed out early

**How it showed.** A row with a time-out of 3 s, modified every second to the same value, was reported idle.

**Cause.** The watch saw only changed bytes.

**Fix.** The leader notes the revision that last wrote each row with a time-out, and the watch compares that too.

**Test.** `tests/p4runtime/test_truthfulness.py`, `test_a_row_that_is_written_again_unchanged_starts_its_time_again`.

**Cost.** A number in the leader's memory for each such row.

**Found by.** The independent review of writes in 0.3.0.
