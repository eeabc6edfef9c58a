# Listed rows did not come in the order in which they win

**How it showed.** After compaction and a change of leader, the loser of two rules of one priority was listed first, and
applying the list made it win.

**Cause.** Rows were listed in the order of the log's replay.

**Fix.** The rows of a table with priorities are listed by their stored order.

**Test.** `tests/entries/test_contents.py`, `test_rows_of_one_priority_are_listed_in_the_order_in_which_they_win`.

**Cost.** A sort for each such listing.

**Found by.** The independent review of what tenants use in 0.3.0.
