# Large groups were acknowledged, and never went live

**Found by** a model that wrote none of the code, on six unmodified `simple_switch_grpc`.

**How it showed.** 200 rows had 48 members each. The version stayed `overdue`, and its switch rejected every config, so other tenants' routes and a drain waited.

**Cause.** BMv2 allots a table's rows when it loads a program, so the table of calls had a fixed size, which admission did not know.

**Fix.** Equal groups share their calls. A table's groups may have 16,384 members, or 8 times its size, and there is room for two versions that each replace all of them. A file, a write, or an edit that keeps written groups, is refused first if it has more.
The emulator's limit, 64 MiB of groups, would need millions of rows for each such table. We did not try that.

**Tests.** `test_groups_are_refused_unless…` in `tests/stock/test_refusals.py`, and `test_a_stock_switch_takes_groups…` in `tests/writes/test_large_groups.py`.

**Cost.** BMv2 allots at least 65,536 calls for each table with a selector.
