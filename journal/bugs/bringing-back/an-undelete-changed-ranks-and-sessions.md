# An undelete changed which row wins, and lost egress's clone sessions

**Found** in 0.7.0, on a real cluster, by a model that wrote none of the code.

**Seen.** Of two overlapping rows of one priority, a packet met the other one after an undelete. In a program that clones in both pipelines, a read showed the session and egress made no clones.

**Cause.** Rows were turned back into updates. A row that had been deleted and inserted again became a modification, which keeps the file's rank. A session was written to only the first of its two tables.

**Fix.** [One commit, from the deployment's own records](../../decisions/bringing-a-deployment-back.md). No row is written anew.

**Tests.** `tests/p4runtime/test_undeleting.py`: `test_sessions_and_the_order_of_equal_rows_come_back`, `test_rows_that_are_inserted_after_a_restore_rank_behind_the_backups`.
