# An appended const line reset the other lines' counts and rates

**How it showed.** Two const rows had counted 7 and 3. After an edit that appended a third, both read 0. A rate that had been written to one was gone.

**Cause.** A row's `state_id` hashes its priority, which the new line changed.

**Fix.** The table's `key_changes` record the renumbering: see [the decision](../../decisions/a-source-row-is-known-by-its-match.md).

**Test.** `tests/p4runtime/test_source_rows.py`, `test_const_lines_keep_their_counts_rates_and_buckets`.

**Cost.** Such an edit of a table with a direct counter or meter now always reprograms its switches, and that table's later writes are packed one by one. This was not measured.

**Found by.** A model that wrote none of the code.
