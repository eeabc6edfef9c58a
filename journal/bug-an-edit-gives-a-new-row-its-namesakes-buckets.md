# Open: an edit gives a new row the buckets of its deleted namesake

**Seen.** A tester of the fix for shrunk tables emptied a row's bucket, deleted the row and inserted it again. An edit resized the table
before the row's first packet. None of 80 packets was green, where 50 are with no edit.

**Cause.** By reading, the deleted row's cell keeps its mark, and is the only one that has it.

**Fix.** None tried.

**Test.** `test_a_row_that_has_had_no_packet_does_not_get_the_buckets_of_its_deleted_namesake` in `tests/p4runtime/test_externs.py` is expected to fail.

**Cost.** None.
