# A write during a pause missed the serving version's own rows

**Seen.** Found by a check of the clients and connectors. While a version with its own entries was held, a member was modified and packets
still met its old action. A rated row that was inserted then made its meter and another row's pass everything.

**Cause.** What an update did to the latest entries was copied to the older ones as it was. Rows that only those had did not follow their
member, and a meter's cell was free only in the latest.

**Fix.** Each lineage refreshes its own users of a member or a group, keeps one that they use, and gives a rated row a cell of its own.

**Test.** `tests/writes/test_two_lineages.py`.

**Cost.** None.
