# The counts of deleted rows grew until one read deposed the leader

**Seen.** Found by a check of the clients and connectors. Two million rows were inserted, hit and deleted. A read of one cell of another
counter then took up to 23 s, the leader lost its term, and another deployment's writes failed.

**Cause.** Nothing ever dropped a direct counter's cell, on a switch or in the store, and a P4Runtime read fetched all counters for any
cell.

**Fix.** The leader sweeps a counter that has far more cells than rows (`control/forgetting.py`, which says why its three steps may end
anywhere). A read fetches only the counters that it names. A switch could not decide this alone: the totals may hold a negative correction
for a cell, and a row that one replica frees may live on in another. The hidden counters of idle time-outs never kept deleted rows.

**Test.** `tests/p4runtime/test_forgetting.py`, `tests/emulator/engine/test_direct.py`, and the last of `tests/rollout/test_counters.py`.

**Cost.** A sweep takes a commit and two orders to each copy. Meanwhile that deployment's counters are neither read nor set, so its inserts
into tables with a direct counter wait.
