# Drift missed value sets and ranks

**Who found it.** A model that wrote none of the code, by comparing `plan --exit-code` with what packets met.

**How it showed.** The plan said that nothing differed from the file, while a controller's members were in the parser, or a row that had been deleted and inserted again lost to its neighbour.
The other way round, a session that a controller wrote just as the file had it was "changed" for good.

**The cause.** Drift compared the bodies of rows. Value sets are in the document, a rank is in no body, and a controller's session has its message as metadata.

**The fix.** A written set with other members than the file's is one changed row. So is a row that ranks behind one of its priority that the file puts later. Metadata is left out of the comparison.
Whether two such rows overlap is not checked: that takes a comparison of every pair, and `rollout diff` reports an order in the same way.

**The tests.** `tests/p4runtime/test_drift.py` and `test_value_sets.py`.

**The cost.** The drift of a written table with priorities sorts its rows.
