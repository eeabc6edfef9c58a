# A write that replaced a full table never went live, and neither did a restarted switch

**Found by** a model that wrote none of the code, on six unmodified `simple_switch_grpc`.

**How it showed.** One write replaced the 1,000 rows of a table of size 1,024, and got 503 for ever. Or ten small writes did, the log merged them, and no restarted switch could load the result.

**Cause.** The check for room counted deletions as rows, and replaced rows twice. It asked for four times the rows, and a table had room for three. A new replica also kept rows that no packet could meet until its whole feed was in.

**Fix.** A replica has a share of twice the table's size, which holds any one write, and the table has two shares. The check is exact. Rows are cut short 100 at a time, so only that many are on the switch twice.
Rows below the floor go before the next record is tried. Since the shares are separate, a replica that is ahead cannot take the room that the other needs for a write to go live, which would keep the floor from rising.

**Tests.** `test_two_full_replicas…` and `test_a_replica_that_is_ahead…` in `tests/stock_agent/test_replicas.py`.

**Cost.** BMv2 allots four times a table's size instead of three. A lone version has room for one table's worth of replaced rows instead of two, so a busy writer causes new routes up to twice as often.
