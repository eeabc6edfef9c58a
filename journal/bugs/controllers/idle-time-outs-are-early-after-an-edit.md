# An edit or a drain made idle time-outs early

**Seen.** Hundreds of 2,000 rows with a time-out of 10 s were notified 3 to 5 s after a hit.

**Cause.** The leader took an unchanged sum over the copies for no hit. An old copy's count left the sum as an equal count joined it. A hit at a copy that left before the next sweep was never read at all.

**Fix.** No hit goes unread. Each replica has an id, and its counts are compared apart. One that stops is read once more, whole. Only if its counts are lost does every row count as hit. To restart all rows at every change was simpler, but hourly edits would then keep a time-out of two hours from ever ending.

One gap is left, by reading: a row that is hit and then moved to another shard loses that hit if no sweep reads it within the 30 s for which the old shard keeps it. Sweeps are that rare only with over 100,000 rows.

**Test.** `test_a_replaced_replica_hides_no_hit_and_delays_no_idle_row` and `test_a_row_counts_as_hit_when_hits_may_have_gone_unread` in `tests/p4runtime/test_notifying.py`.

**Cost.** For each replica that stops, the leader reads its counts and goes through the table's watched rows in one step.

**Found by.** A model that wrote none of the code.
