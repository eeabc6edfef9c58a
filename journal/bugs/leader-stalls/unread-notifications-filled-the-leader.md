# Idle time-outs that nobody read filled the leader

**Seen.** Found by a check of the controllers' interfaces. With 1,000 rows of 60 kB of metadata, the leader grew to 3 GB in 16 s.

**Cause.** A notification had up to 1,000 rows, and a controller's queue 256 messages, whatever their size.

**Fix.** A notification ends at 256 KiB, and the queue takes no more once it has 1 MiB.

**Test.** `test_idle_rows_with_much_metadata_fill_no_more_than_a_bounded_queue` in `tests/p4runtime/test_side_by_side.py`.

**Cost.** A deployment is notified of 8 MiB of rows a second at most.
